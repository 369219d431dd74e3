#include "results/export/vtk_nesting.hpp"

#include <cmath>

namespace tp {
namespace {

// A face of one grid's cells, counted in another's. Origins and spacings may have been rounded to float32.
double face_in(const FieldSpec& other, const FieldSpec& own, size_t axis, uint64_t face) {
  constexpr double kSameFace = 0.01;
  const double place = own.origin[axis] + (static_cast<double>(face) - 0.5) * own.spacing[axis];
  const double index = (place - other.origin[axis]) / other.spacing[axis] + 0.5;
  const double finer = std::min(1.0, std::abs(own.spacing[axis] / other.spacing[axis]));
  return std::abs(index - std::round(index)) < kSameFace * finer ? std::round(index) : index;
}

// The cells of the other grid that a box meets.
Box cells_met(const FieldSpec& other, const FieldSpec& own, Box box) {
  for (size_t axis = 3 - own.dimensions; axis < 3; ++axis) {
    const auto within = [&](uint64_t face) {
      return std::fmin(std::fmax(face_in(other, own, axis, face), 0), static_cast<double>(other.shape[axis]));
    };
    const auto [low, high] = std::minmax({within(box.start[axis]), within(box.end(axis))});
    box.start[axis] = static_cast<uint64_t>(low);
    box.extent[axis] = static_cast<uint64_t>(std::ceil(high)) - box.start[axis];
  }
  return box;
}

// How much of a box of `grid` lies under a level, from 0 to 1.
double share_under(const PlacedLevel& level, const FieldSpec& grid, const Box& box) {
  double share = 0;
  const Box met = cells_met(level.grid, grid, box);
  if (met.cells() == 0) return share;
  level.cover.for_each_meeting(met, [&](const BoxTree::Item& patch) {
    double part = 1;
    for (size_t axis = 3 - grid.dimensions; axis < 3; ++axis) {
      const auto [low, high] = std::minmax(
          {face_in(level.grid, grid, axis, box.start[axis]), face_in(level.grid, grid, axis, box.end(axis))});
      part *= (std::min(high, static_cast<double>(patch.box.end(axis))) -
               std::max(low, static_cast<double>(patch.box.start[axis]))) /
              (high - low);
    }
    share += part;
  });
  return share;
}

constexpr double kWholeShare = 1 - 1e-12;

bool refines_evenly(const FieldSpec& coarse, const FieldSpec& fine) {
  const double ratio = std::round(std::abs(coarse.spacing[2] / fine.spacing[2]));
  for (size_t axis = 3 - coarse.dimensions; axis < 3; ++axis) {
    const double first = face_in(fine, coarse, axis, 0);
    const double length = std::abs(face_in(fine, coarse, axis, coarse.shape[axis]) - first);
    if (first != std::round(first) || length != ratio * static_cast<double>(coarse.shape[axis])) return false;
  }
  return ratio >= 2;
}

}  // namespace

PlacedLevel::PlacedLevel(FieldSpec placed, std::vector<BoxTree::Item> patches)
    : grid(std::move(placed)), cover({}) {
  for (BoxTree::Item& patch : patches) {
    for (size_t axis = 0; axis < 3; ++axis) patch.box.extent[axis] -= grid.nodal[axis] ? 1 : 0;
  }
  std::erase_if(patches, [](const BoxTree::Item& patch) { return patch.box.cells() == 0; });
  cover = BoxTree(std::move(patches));
}

bool levels_nest(std::span<const PlacedLevel> levels) {
  const auto breaks = [](const PlacedLevel& coarse, const PlacedLevel& fine) {
    return !refines_evenly(coarse.grid, fine.grid) ||
           std::ranges::any_of(fine.cover.items(), [&](const BoxTree::Item& patch) {
             return share_under(coarse, fine.grid, patch.box) < kWholeShare ||
                    share_under(fine, coarse.grid, cells_met(coarse.grid, fine.grid, patch.box)) <
                        kWholeShare;
           });
  };
  return std::ranges::adjacent_find(levels, breaks) == levels.end();
}

// A piece that is partly covered is halved.
std::vector<bool> covered_cells(std::span<const PlacedLevel> levels, const Box& box) {
  std::vector<bool> covered(box.cells());
  const auto mark = [&](const Box& piece) {
    for (uint64_t k = piece.start[0] - box.start[0]; k < piece.end(0) - box.start[0]; ++k) {
      for (uint64_t j = piece.start[1] - box.start[1]; j < piece.end(1) - box.start[1]; ++j) {
        const uint64_t first = (k * box.extent[1] + j) * box.extent[2] + piece.start[2] - box.start[2];
        std::fill_n(covered.begin() + static_cast<ptrdiff_t>(first), piece.extent[2], true);
      }
    }
  };
  for (const PlacedLevel& finer : levels.subspan(1)) {
    for (std::vector<Box> due{box}; !due.empty();) {
      Box piece = due.back();
      due.pop_back();
      const double share = share_under(finer, levels[0].grid, piece);
      if (share >= kWholeShare) {
        mark(piece);
      } else if (share > 0 && piece.cells() > 1) {
        const size_t axis = std::ranges::max_element(piece.extent) - piece.extent.begin();
        const uint64_t half = due.emplace_back(piece).extent[axis] /= 2;
        piece.start[axis] += half;
        piece.extent[axis] -= half;
        due.push_back(piece);
      }
    }
  }
  return covered;
}

}  // namespace tp
