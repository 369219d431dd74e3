// Counts bin numbers without touching a counter for each cell.
#pragma once

#include "common/codec/cells.hpp"
#include "common/codec/stats.hpp"

namespace tp::codec {

// A bit for each of this many cells fills the widest vector.
constexpr size_t kSliceCells = 8 * kVectorBytes;

// A bin's count is the sum of its row.
struct alignas(kVectorBytes) BinCounts {
  std::array<std::array<uint64_t, kVectorBytes / sizeof(uint64_t)>, kMaxHistogramBins> rows{};
};

// Counts each byte modulo kMaxHistogramBins. `bins` is aligned; `cells` is whole slices.
void count_bins(const uint8_t* bins, size_t cells, BinCounts& counts);

}  // namespace tp::codec
