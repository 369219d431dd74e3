// The loops that touch every cell, in SIMD. A cell is valid if it is finite and differs from `fill`, which is
// NaN for a field with none. No result depends on the vector width, so helpers may differ in theirs.
#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "common/format/declaration.hpp"

namespace tp::analysis {

template <class T>
T fill_of(const FieldSpec& field) {
  return static_cast<T>(field.fill_value.value_or(std::numeric_limits<double>::quiet_NaN()));
}

// Sets bit i of `words` if cell i is valid and above the threshold. Writes cells.size() / 64 + 1 words.
void mark_above(std::span<const float> cells, float threshold, float fill, uint64_t* words);
void mark_above(std::span<const double> cells, double threshold, double fill, uint64_t* words);

// Marked cells, cut into runs that are numbered in memory order.
struct MarkedRuns {
  std::vector<uint64_t> marks;
  std::vector<uint64_t> starts;       // The first cell of each run.
  std::vector<uint32_t> runs_before;  // For each word, the starts in earlier words.
};

using RunPair = std::array<uint32_t, 2>;

// Lists each pair of runs of which one has a cell i, from `begin` up to `end`, and the other has the cell
// i - distance. Requires distance <= begin, and that runs start afresh at `begin`.
void find_contacts(const MarkedRuns& runs, uint32_t begin, uint32_t end, uint32_t distance,
                   std::vector<RunPair>& contacts);

// Rows of a C-order array, whose columns fall into bins.
struct BinnedRows {
  Extent extent{};  // Planes, rows in each, and columns.
  size_t plane_stride = 0;
  size_t row_stride = 0;
  size_t first_bin_columns = 0;
  size_t bin_columns = 0;  // Of every later bin.
  double fill = 0;
  double scale = 1;
  bool plain = false;  // Every cell is known to be valid, and the scale is 1.
};

// Adds each valid cell's value times `scale` to its bin's sum, and one to its count.
void add_to_bins(const float* first, const BinnedRows& rows, double* sums, double* counts);
void add_to_bins(const double* first, const BinnedRows& rows, double* sums, double* counts);

// In a fixed order, with four chains so that the additions overlap.
template <class T>
[[gnu::always_inline]] inline double sum_of(const T* values, size_t size) {
  std::array<double, 4> chains{};
  size_t i = 0;
  for (; i + 4 <= size; i += 4) {
    for (size_t chain = 0; chain < 4; ++chain) chains[chain] += values[i + chain];
  }
  double sum = (chains[0] + chains[2]) + (chains[1] + chains[3]);
  for (; i < size; ++i) sum += values[i];
  return sum;
}

}  // namespace tp::analysis
