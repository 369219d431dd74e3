#include "common/analysis/features/sheet.hpp"

#include <bit>

namespace tp::analysis {

void Sheet::add(Face face) {
  const FaceShape shape = face.shape;
  const uint32_t height = std::bit_ceil(shape.rows);
  Shelf& shelf = shelves_[{height, std::bit_ceil(shape.columns)}];
  shelf.emplace(Pair(shape.row / height, shape.column), std::move(face));
}

void Sheet::visit_near(const FaceShape& shape, const std::function<void(Face&)>& meet) {
  for (auto& [size, shelf] : shelves_) {
    const auto [height, width] = size;
    const uint32_t first_band = (shape.row - std::min(shape.row, height - 1)) / height;
    const uint64_t last_band = (uint64_t{shape.row} + shape.rows - 1) / height;
    const uint32_t first_column = shape.column - std::min(shape.column, width - 1);
    auto next = shelf.lower_bound({first_band, first_column});
    while (next != shelf.end() && next->first.first <= last_band) {
      const auto [band, column] = next->first;
      if (column < first_column) {
        next = shelf.lower_bound({band, first_column});
      } else if (column >= uint64_t{shape.column} + shape.columns) {
        next = shelf.upper_bound({band, UINT32_MAX});
      } else {
        meet(next->second);
        next = next->second.shape.unmet_cells == 0 ? shelf.erase(next) : std::next(next);
      }
    }
  }
  std::erase_if(shelves_, [](const auto& item) { return item.second.empty(); });
}

}  // namespace tp::analysis
