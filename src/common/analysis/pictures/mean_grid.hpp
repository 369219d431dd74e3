// The means of a field's valid cells over a coarse grid of bins. Slices, projections and the preview differ
// only in their window and their bins. The order of merging does not matter, and no bin is affected by
// the values in another.
//
// A block is never split between shares, so its sums have a fixed order and are plain doubles. Only sums
// across blocks need a BinnedSum, and a share leaves those to the merger unless that would send it more.
#pragma once

#include "common/analysis/binned_sum.hpp"
#include "common/analysis/stages.hpp"

namespace tp::analysis {

struct GridShape {
  Box window;       // Cells outside it are ignored.
  Extent bin_size;  // In cells. The last bin of an axis may have fewer.

  [[nodiscard]] Extent bins() const;
};

class MeanGrid {
 public:
  MeanGrid(const FieldSpec& field, const Stats& stats, const GridShape& shape);

  void add(const Cells& cells);

  static constexpr size_t kPackedArrays = 4;
  // Appends that many.
  void pack(std::vector<std::string>& arrays);
  Result<> merge(std::span<const std::string, kPackedArrays> arrays);

  // Of what has been merged, in C order. NaN for a bin with no valid cell.
  [[nodiscard]] std::vector<double> means() const;

 private:
  // For each block, a box of bins with their sums and counts in C order.
  struct Pieces {
    std::vector<Box> boxes;
    std::vector<double> sums;
    std::vector<double> counts;
  };
  struct Total {
    BinnedSum sum;
    double count = 0;  // Whole, so any order gives the same.
  };

  void start_piece(const Box& block);
  template <class T>
  void add_values(const Box& box, const T* values);
  void add_to_totals(const Pieces& pieces);
  [[nodiscard]] size_t most_piece_bytes() const { return cells_in(bins_) * sizeof(Total); }
  [[nodiscard]] uint64_t bin_of(size_t axis, uint64_t cell) const;

  FieldSpec field_;
  GridShape shape_;
  Extent bins_;
  double scale_ = 1;  // A power of two that keeps sums from overflowing.
  bool plain_ = false;
  Box block_;  // That of the last piece.
  Pieces pieces_;
  std::vector<Total> totals_;  // Of every bin, or empty.
};

}  // namespace tp::analysis
