// The bin numbers are turned into six bitmaps, one for each of their bits. The cells of a bin are then the
// AND of a bitmap for its low three bits and one for its high three, and a population count adds them up.
#include "common/codec/bin_counter.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/bin_counter.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

using D = Tag<uint64_t>;
using V = hn::Vec<D>;
constexpr size_t kLanes = hn::MaxLanes(D());
constexpr size_t kDigits = 8;  // A bin number is two octal digits.
static_assert(kDigits * kDigits == kMaxHistogramBins);

// Counts are first summed in bytes, which this many vectors cannot overflow.
constexpr size_t kBatchVectors = 16;
constexpr size_t kVectorCells = 64 * kLanes;

#if HWY_TARGET == HWY_SCALAR
using Partial = V;
HWY_INLINE V widen(Partial partial) { return partial; }
#else
using Partial = hn::Vec<hn::Repartition<uint8_t, D> >;
HWY_INLINE V widen(Partial partial) { return hn::SumsOf8(partial); }
#endif

// For each value of a digit, the bitmap of the cells that have it.
struct alignas(kVectorBytes) DigitBitmaps {
  std::array<std::array<uint64_t, kDigits * kLanes>, kBatchVectors> vectors;
};

template <int kDistance>
HWY_INLINE void exchange_bits(std::array<V, 8>& rows, uint64_t low_bits) {
  const V low = hn::Set(D(), low_bits);
#pragma GCC unroll 8
  for (size_t row = 0; row < 8; ++row) {
    if ((row & kDistance) != 0) continue;
    const V swapped = hn::And(hn::Xor(hn::ShiftRight<kDistance>(rows[row]), rows[row + kDistance]), low);
    rows[row + kDistance] = hn::Xor(rows[row + kDistance], swapped);
    rows[row] = hn::Xor(rows[row], hn::ShiftLeft<kDistance>(swapped));
  }
}

HWY_INLINE void store_digit(V bit0, V bit1, V bit2, uint64_t* bitmaps) {
#pragma GCC unroll 8
  for (size_t digit = 0; digit < kDigits; ++digit) {
    const V pair = hn::And((digit & 1) != 0 ? bit0 : hn::Not(bit0), (digit & 2) != 0 ? bit1 : hn::Not(bit1));
    hn::Store(hn::And(pair, (digit & 4) != 0 ? bit2 : hn::Not(bit2)), D(), bitmaps + digit * kLanes);
  }
}

// The bitmaps hold the cells in a scrambled order, which a count does not mind.
HWY_INLINE void slice(const uint8_t* bins, uint64_t* low, uint64_t* high) {
  std::array<V, 8> rows;
#pragma GCC unroll 8
  for (size_t row = 0; row < 8; ++row) {
    rows[row] = hn::Load(D(), reinterpret_cast<const uint64_t*>(bins) + row * kLanes);
  }
  exchange_bits<4>(rows, 0x0F0F0F0F0F0F0F0F);
  exchange_bits<2>(rows, 0x3333333333333333);
  exchange_bits<1>(rows, 0x5555555555555555);
  store_digit(rows[0], rows[1], rows[2], low);
  store_digit(rows[3], rows[4], rows[5], high);
}

HWY_INLINE void count_batch(const uint8_t* bins, size_t vectors, BinCounts& counts) {
  const D d;
  const hn::DFromV<Partial> dp;
  DigitBitmaps low;
  DigitBitmaps high;
  for (size_t i = 0; i < vectors; ++i) {
    slice(bins + i * kVectorCells, low.vectors[i].data(), high.vectors[i].data());
  }
  for (size_t upper = 0; upper < kDigits; ++upper) {
    V present = hn::Zero(d);
    for (size_t i = 0; i < vectors; ++i)
      present = hn::Or(present, hn::Load(d, &high.vectors[i][upper * kLanes]));
    if (hn::AllTrue(d, hn::Eq(present, hn::Zero(d)))) continue;  // Neighbouring cells use few of the bins.

    auto* rows = &counts.rows[upper * kDigits];
    std::array<Partial, kDigits> sums;
#pragma GCC unroll 8
    for (size_t lower = 0; lower < kDigits; ++lower) sums[lower] = hn::Zero(dp);
    for (size_t i = 0; i < vectors; ++i) {
      const V cells_above = hn::Load(d, &high.vectors[i][upper * kLanes]);
#pragma GCC unroll 8
      for (size_t lower = 0; lower < kDigits; ++lower) {
        const V in_bin = hn::And(cells_above, hn::Load(d, &low.vectors[i][lower * kLanes]));
        sums[lower] = hn::Add(sums[lower], hn::PopulationCount(hn::BitCast(dp, in_bin)));
      }
    }
#pragma GCC unroll 8
    for (size_t lower = 0; lower < kDigits; ++lower) {
      hn::Store(hn::Add(hn::Load(d, rows[lower].data()), widen(sums[lower])), d, rows[lower].data());
    }
  }
}

void count_bins(const uint8_t* bins, size_t cells, BinCounts& counts) {
  for (size_t at = 0; at < cells; at += kBatchVectors * kVectorCells) {
    count_batch(bins + at, std::min(kBatchVectors, (cells - at) / kVectorCells), counts);
  }
}

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(count_bins);

void count_bins(const uint8_t* bins, size_t cells, BinCounts& counts) {
  HWY_DYNAMIC_DISPATCH(count_bins)(bins, cells, counts);
}

}  // namespace tp::codec
#endif
