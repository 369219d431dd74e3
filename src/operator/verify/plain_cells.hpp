// The fast path of compare_cells(), for runs in which every cell is valid and clearly within its bound.
#pragma once

#include <array>

#include "operator/verify/cells.hpp"

namespace tp::verify {

constexpr size_t kPlainRunCells = 512;

// What cells are held to, and counted by.
struct Yardstick {
  Yardstick(const FieldSpec& field, const FieldResult& published);

  Dtype dtype;
  double fill;  // NaN if there is none.
  double error;
  bool pointwise;
  double mean;

  double bin_width;
  std::array<double, 2> per_bin_width;  // Two factors, since the inverse of a subnormal is not a double.
  int64_t first_bin;
  uint64_t bin_count;  // The tally has one more, for values that no bin holds.
};

// Adds kPlainRunCells cells to the tally. If any needs a closer look, changes nothing and returns false.
bool tally_plain_run(const Yardstick& yardstick, const std::byte* original, const std::byte* decoded,
                     CellTally& tally);

}  // namespace tp::verify
