// Neighbouring cells often share a bin, so they take turns among a row's counters and do not wait on each
// other.
#include "codec/bin_counter.hpp"

namespace tp::codec {

void count_bins(const uint8_t* bins, size_t cells, BinCounts& counts) {
  for (size_t i = 0; i < cells; i += 8) {
#pragma GCC unroll 8
    for (size_t turn = 0; turn < 8; ++turn) ++counts.rows[bins[i + turn] % kMaxHistogramBins][turn];
  }
}

}  // namespace tp::codec
