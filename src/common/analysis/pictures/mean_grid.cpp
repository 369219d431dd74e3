#include "common/analysis/pictures/mean_grid.hpp"

#include <cmath>
#include <utility>

#include "common/analysis/kernels.hpp"
#include "common/analysis/packed.hpp"

namespace tp::analysis {

Extent GridShape::bins() const {
  Extent bins{};
  for (size_t axis = 0; axis < 3; ++axis) bins[axis] = (window.extent[axis] - 1) / bin_size[axis] + 1;
  return bins;
}

MeanGrid::MeanGrid(const FieldSpec& field, const Stats& stats, const GridShape& shape)
    : field_(field), shape_(shape), bins_(shape.bins()) {
  // The statistics are of raw values, and a decoded value may be larger by its error.
  const double largest = std::max(std::abs(stats.min), std::abs(stats.max));
  const double error = field.bound == BoundKind::kAbsolute ? field.error : 2 * field.error * largest;
  if (largest + error > 0x1p960) scale_ = 0x1p-64;
  plain_ = scale_ == 1 && !field.fill_value && stats.nan_count == 0 && stats.inf_count == 0;
}

uint64_t MeanGrid::bin_of(size_t axis, uint64_t cell) const {
  return (cell - shape_.window.start[axis]) / shape_.bin_size[axis];
}

void MeanGrid::add(const Cells& cells) {
  if (intersect(cells.box, shape_.window).cells() == 0) return;
  if (std::exchange(block_, cells.block) != cells.block) start_piece(intersect(cells.block, shape_.window));
  if (field_.dtype == Dtype::kFloat32) {
    add_values(cells.box, cells.values<float>());
  } else {
    add_values(cells.box, cells.values<double>());
  }
}

void MeanGrid::start_piece(const Box& block) {
  Box box;
  for (size_t axis = 0; axis < 3; ++axis) {
    box.start[axis] = bin_of(axis, block.start[axis]);
    box.extent[axis] = bin_of(axis, block.end(axis) - 1) + 1 - box.start[axis];
  }
  const size_t bytes =
      pieces_.boxes.size() * sizeof(Box) + (pieces_.sums.size() + box.cells()) * 2 * sizeof(double);
  if (bytes > most_piece_bytes()) add_to_totals(std::exchange(pieces_, {}));
  pieces_.boxes.push_back(box);
  pieces_.sums.resize(pieces_.sums.size() + box.cells());
  pieces_.counts.resize(pieces_.sums.size());
}

template <class T>
void MeanGrid::add_values(const Box& box, const T* values) {
  const Box seen = intersect(box, shape_.window);
  const Box& piece = pieces_.boxes.back();
  const Extent& size = shape_.bin_size;
  Extent first_bin{};
  Extent first_size{};
  for (size_t axis = 0; axis < 3; ++axis) {
    first_bin[axis] = bin_of(axis, seen.start[axis]) - piece.start[axis];
    first_size[axis] = size[axis] - (seen.start[axis] - shape_.window.start[axis]) % size[axis];
  }
  BinnedRows rows{{0, 0, seen.extent[2]},
                  box.extent[1] * box.extent[2],
                  box.extent[2],
                  first_size[2],
                  size[2],
                  fill_of<T>(field_),
                  scale_,
                  plain_};
  values += (seen.start[0] - box.start[0]) * rows.plane_stride +
            (seen.start[1] - box.start[1]) * rows.row_stride + (seen.start[2] - box.start[2]);
  size_t plane_bin = pieces_.sums.size() - piece.cells() +
                     (first_bin[0] * piece.extent[1] + first_bin[1]) * piece.extent[2] + first_bin[2];
  for (uint64_t z = 0; z < seen.extent[0];
       z += rows.extent[0], plane_bin += piece.extent[1] * piece.extent[2]) {
    rows.extent[0] = std::min(z == 0 ? first_size[0] : size[0], seen.extent[0] - z);
    size_t bin = plane_bin;
    for (uint64_t y = 0; y < seen.extent[1]; y += rows.extent[1], bin += piece.extent[2]) {
      rows.extent[1] = std::min(y == 0 ? first_size[1] : size[1], seen.extent[1] - y);
      add_to_bins(values + z * rows.plane_stride + y * rows.row_stride, rows, &pieces_.sums[bin],
                  &pieces_.counts[bin]);
    }
  }
}

void MeanGrid::add_to_totals(const Pieces& pieces) {
  if (!pieces.boxes.empty()) totals_.resize(cells_in(bins_));
  size_t from = 0;
  for (const Box& box : pieces.boxes) {
    for (uint64_t z = box.start[0]; z < box.end(0); ++z) {
      for (uint64_t y = box.start[1]; y < box.end(1); ++y) {
        for (Total& total :
             std::span(totals_).subspan((z * bins_[1] + y) * bins_[2] + box.start[2], box.extent[2])) {
          total.sum.merge(BinnedSum(pieces.sums[from]));
          total.count += pieces.counts[from++];
        }
      }
    }
  }
}

void MeanGrid::pack(std::vector<std::string>& arrays) {
  if (!totals_.empty()) add_to_totals(std::exchange(pieces_, {}));
  arrays.push_back(pack_array(pieces_.boxes));
  arrays.push_back(compress(std::as_bytes(std::span(pieces_.sums)), Effort::kLeast));
  arrays.push_back(compress(std::as_bytes(std::span(pieces_.counts))));
  arrays.push_back(compress(std::as_bytes(std::span(totals_))));
}

Result<> MeanGrid::merge(std::span<const std::string, kPackedArrays> arrays) {
  auto boxes = unpack_array<Box>(arrays[0], most_piece_bytes() + sizeof(Box));
  auto sums = unpack_array<double>(arrays[1], most_piece_bytes());
  auto counts = unpack_array<double>(arrays[2], most_piece_bytes());
  const auto totals = unpack_array<Total>(arrays[3], most_piece_bytes());
  if (!boxes || !sums || !counts || !totals)
    return fail(Code::kCorrupt, "malformed data: an array is damaged");
  uint64_t bins = 0;
  for (const Box& box : *boxes) {
    for (size_t axis = 0; axis < 3; ++axis) {
      if (box.stack != Stack{} || box.start[axis] >= bins_[axis] ||
          box.extent[axis] > bins_[axis] - box.start[axis])
        return fail(Code::kCorrupt, "malformed data: a piece lies outside");
    }
    bins += box.cells();
  }
  if (bins != sums->size() || bins != counts->size() ||
      (!totals->empty() && totals->size() != cells_in(bins_)))
    return fail(Code::kCorrupt, "malformed data: the arrays disagree");

  add_to_totals({std::move(*boxes), std::move(*sums), std::move(*counts)});
  totals_.resize(cells_in(bins_));
  for (size_t bin = 0; bin < totals->size(); ++bin) {
    totals_[bin].sum.merge((*totals)[bin].sum);
    totals_[bin].count += (*totals)[bin].count;
  }
  return {};
}

std::vector<double> MeanGrid::means() const {
  std::vector<double> means(cells_in(bins_), std::numeric_limits<double>::quiet_NaN());
  const double unscale = 1 / scale_;
  for (size_t bin = 0; bin < totals_.size(); ++bin) {
    if (totals_[bin].count > 0) means[bin] = totals_[bin].sum.value() / totals_[bin].count * unscale;
  }
  return means;
}

}  // namespace tp::analysis
