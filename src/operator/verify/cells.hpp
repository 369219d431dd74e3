// Compares decoded cells with the originals, and counts the originals' statistics. It shares no code with the
// codec's own statistics, which it checks.
#pragma once

#include <limits>

#include "common/format/manifest.hpp"

namespace tp::verify {

struct CellTally {
  uint64_t wrong = 0;  // Outside the bound, or special and not kept bit for bit.
  double worst_error = 0;

  uint64_t count = 0;
  uint64_t nan_count = 0;
  uint64_t inf_count = 0;
  uint64_t fill_count = 0;
  double min = std::numeric_limits<double>::infinity();
  double max = -std::numeric_limits<double>::infinity();
  double offsets = 0;          // Sum of (v - the published mean).
  double squared_offsets = 0;  // And of their squares.
  std::vector<uint64_t> bins;  // Those of the published histogram.

  void merge(const CellTally& other);
};

// Both arrays are aligned for the field's type. Under a range-relative bound, cells are held to
// `published.error`, which check_field() then holds to the range.
CellTally compare_cells(const FieldSpec& field, const FieldResult& published, ByteSpan original,
                        ByteSpan decoded);

// What is wrong with a result's statistics and stated error, given the tally of all its cells.
std::vector<std::string> check_field(const FieldSpec& field, const FieldResult& published,
                                     const CellTally& tally);

}  // namespace tp::verify
