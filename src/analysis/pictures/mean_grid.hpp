// The means of a field's valid cells over a coarse grid of bins. Slices, projections and the preview differ
// only in their window and their bins. The order of merging does not matter, and no bin is affected by
// the values in another.
#pragma once

#include "analysis/binned_sum.hpp"
#include "analysis/stages.hpp"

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
  // Holds only the tiles that were touched.
  [[nodiscard]] std::string pack() const;
  Result<> merge(std::string_view packed);

  // In C order. NaN for a bin with no valid cell.
  [[nodiscard]] std::vector<double> means() const;

 private:
  static constexpr size_t kTileBins = 16;
  // Bins that follow each other in C order.
  struct Tile {
    uint64_t index = 0;
    std::array<uint64_t, kTileBins> counts{};
    std::array<BinnedSum, kTileBins> sums{};
  };

  template <class T>
  void add_values(const Box& box, const T* values);
  void add_columns(const Box& rows);
  Tile& tile(uint64_t index);
  [[nodiscard]] uint64_t bin_of(size_t axis, uint64_t cell) const;
  [[nodiscard]] uint64_t next_bin_start(size_t axis, uint64_t cell) const;

  FieldSpec field_;
  GridShape shape_;
  Extent bins_;
  double scale_ = 1;                // A power of two that keeps sums from overflowing.
  std::vector<uint32_t> position_;  // For each tile's index, one more than its place in tiles_, or zero.
  std::vector<Tile> tiles_;
  std::vector<double> column_sums_;
  std::vector<double> column_counts_;
};

}  // namespace tp::analysis
