// All arithmetic is on integers, modulo 2^32. What earlier rows contribute is found a vector at a time. The
// writer does the rest in vectors too, while the reader must go cell by cell.
#include "common/codec/lattice.hpp"

#include "common/base/per_thread.hpp"
#include "common/codec/codec.hpp"
#include "common/codec/mask.hpp"
#include "common/codec/scratch.hpp"
#include "common/codec/stencils.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/lattice.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

using Words = hn::Vec<Tag<uint32_t>>;
constexpr Tag<uint32_t> kWords;
constexpr Tag<int32_t> kSigned;
constexpr size_t kLanes = hn::MaxLanes(kWords);
constexpr size_t kMargin = kVectorBytes / sizeof(uint32_t);

constexpr uint32_t kHalf = 1U << (kWeightBits - 1);
constexpr int kErrorShift = kWeightBits - 4;  // Errors are kept in sixteenths.
constexpr uint32_t kLeastActivity = 16;
constexpr uint32_t kMostActivity = (1U << 24) - 1;
// A level is half an octave of activity: the exponent of the float, and one bit more.
constexpr int kLevelShift = 22;
constexpr uint32_t kFirstLevel = std::bit_cast<uint32_t>(float{kLeastActivity}) >> kLevelShift;
constexpr uint32_t kMostError = 1U << 20;  // So that the activity does not wrap around.

HWY_INLINE Words words_at(const uint32_t* at) { return hn::LoadU(kWords, at); }
HWY_INLINE Words all(uint32_t word) { return hn::Set(kWords, word); }
template <int kBits>
HWY_INLINE Words shift_signed(Words v) {
  return hn::BitCast(kWords, hn::ShiftRight<kBits>(hn::BitCast(kSigned, v)));
}

struct LatticeMemory {
  Scratch sums{kMaxChunkBytes};
  Scratch activity{kMaxChunkBytes};
  Scratch columns{kMaxChunkBytes};
  std::vector<uint32_t> errors;
};

// Walks the rows, and keeps the sizes of the errors in the last two planes.
class Rows {
 public:
  Rows(const Extent& extent, const Stencils& all_stencils)
      : length(extent[2]),
        zones(all_stencils.columns()),
        extent_(extent),
        stencils_(all_stencils),
        stride_(round_up(length, kMargin) + kMargin) {
    LatticeMemory& memory = per_thread<LatticeMemory>();
    sums = memory.sums.as<uint32_t>();
    activity = memory.activity.as<uint32_t>();
    columns_ = memory.columns.as<uint32_t>();
    memory.errors.assign((std::min<size_t>(extent[0], 2) * extent[1] + 1) * stride_ + 3 * kMargin, 0);
    zeros_ =
        memory.errors.data() + 2 * kMargin - reinterpret_cast<uintptr_t>(memory.errors.data()) / 4 % kMargin;
  }

  void start(size_t z, size_t y, const uint32_t* codes) {
    stencils = stencils_.of_row(z, y);
    errors = errors_of(z, y);
    // A row that does not exist is replaced by a near one that does.
    const uint32_t* north = y > 0 ? errors - stride_ : z > 0 ? errors_of(z - 1, y) : zeros_;
    const uint32_t* far_north = y > 1 ? north - stride_ : north;
    const uint32_t* back = z > 0 ? errors_of(z - 1, y) : north;
    const uint32_t* back_north = z > 0 && y > 0 ? back - stride_ : far_north;
    const uint32_t* back_south = z > 0 && y + 1 < extent_[1] ? back + stride_ : back;
    uint32_t* const columns = columns_;
    uint32_t* const out = activity;
    const size_t end = length;
    for (size_t x = 0; x < end; x += kLanes) {
      const Words nearest = words_at(north + x) + words_at(back + x);
      const Words others = words_at(far_north + x) + words_at(back_north + x) + words_at(back_south + x);
      const Words column = hn::ShiftLeft<1>(words_at(north + x)) + nearest + others;
      hn::Store(column, kWords, columns + x);
      hn::Store(hn::ShiftLeft<1>(column + nearest) + all(kLeastActivity), kWords, out + x);
    }
    *(columns - 1) = columns[0];
    columns[end] = columns[end - 1];
    sum_earlier_rows(codes);
    for (size_t x = 0; x < end; x += kLanes)
      hn::Store(words_at(out + x) + words_at(columns + x - 1) + words_at(columns + x + 1), kWords, out + x);
    *(errors - 1) = *(errors - 2) = north[0];
  }

  // Sets the sums of the middle zone to what earlier rows give.
  void sum_earlier_rows(const uint32_t* codes) const {
    size_t x = zones.begin;
    for (; x + 3 * kLanes < zones.end; x += 4 * kLanes) sum_taps<4>(codes, x);
    if (x + 2 * kLanes < zones.end) return sum_taps<3>(codes, x);
    if (x + kLanes < zones.end) return sum_taps<2>(codes, x);
    if (x < zones.end) sum_taps<1>(codes, x);
  }

  [[nodiscard]] HWY_INLINE uint32_t edge_sum(const uint32_t* codes, size_t x) const {
    const Stencil& stencil = stencils[zones.of(x)];
    const uint32_t* at = codes + x;
    uint32_t sum = stencil.left[0] * *(at - 1) + stencil.left[1] * *(at - 2) + stencil.left[2] * *(at - 3);
    for (const Tap tap : stencil.taps) sum += tap.weight * at[tap.offset];
    return sum;
  }

  const size_t length;
  const Zones zones;
  const Stencil* stencils = nullptr;
  uint32_t* sums;
  uint32_t* activity;  // A weighted sum of the errors around each cell, in earlier rows.
  uint32_t* errors = nullptr;

 private:
  [[nodiscard]] uint32_t* errors_of(size_t z, size_t y) const {
    return zeros_ + (1 + z % 2 * extent_[1] + y) * stride_;
  }

  template <size_t kVectors>
  HWY_INLINE void sum_taps(const uint32_t* codes, size_t x) const {
    std::array<Words, kVectors> totals;
#pragma GCC unroll 4
    for (Words& total : totals) total = all(0);
    for (const Tap& tap : stencils[zones.begin].taps) {
      const uint32_t* from = codes + x + tap.offset;
#pragma GCC unroll 4
      for (size_t i = 0; i < kVectors; ++i) totals[i] += all(tap.weight) * words_at(from + i * kLanes);
    }
#pragma GCC unroll 4
    for (size_t i = 0; i < kVectors; ++i) hn::StoreU(totals[i], kWords, sums + x + i * kLanes);
  }

  Extent extent_;
  const Stencils& stencils_;
  size_t stride_;
  uint32_t* columns_;
  uint32_t* zeros_;
};

HWY_INLINE void predict_row(const Rows& row, const uint32_t* codes) {
  const auto left = row.stencils[row.zones.begin].left;
  uint32_t* sums = row.sums;
  for (size_t x = row.zones.begin; x < row.zones.end; x += kLanes) {
    const uint32_t* at = codes + x;
    const Words own =
        all(left[0]) * words_at(at - 1) + all(left[1]) * words_at(at - 2) + all(left[2]) * words_at(at - 3);
    hn::StoreU(words_at(sums + x) + own, kWords, sums + x);
  }
  for (size_t x = 0; x < row.zones.begin; ++x) sums[x] = row.edge_sum(codes, x);
  for (size_t x = row.zones.end; x < row.length; ++x) sums[x] = row.edge_sum(codes, x);
}

void write_row(const Rows& row, const uint32_t* codes, const uint8_t* mask, TokenWriter& writer) {
  predict_row(row, codes);
  const size_t length = row.length;
  uint32_t* sums = row.sums;
  uint32_t* errors = row.errors;
  for (size_t x = 0; x < length; x += kLanes) {
    // Codes are taken relative to the one before, since the sums have lost their top bits.
    const Words before = words_at(codes + x - 1);
    const Words rise = words_at(codes + x) - before;
    const Words expected = words_at(sums + x) - hn::ShiftLeft<kWeightBits>(before);
    const Words residual = rise - shift_signed<kWeightBits>(expected + all(kHalf));
    // All ones if the prediction was rounded down. The residual is then negated.
    const Words flip = hn::Not(shift_signed<31>(hn::ShiftLeft<32 - kWeightBits>(expected)));
    const Words turned = (residual ^ flip) - flip;
    const Words offset = hn::AndNot(hn::ShiftRight<kWeightBits - 3>(expected) ^ flip, all(3));
    Words number = (turned + turned) ^ shift_signed<31>(turned);
    const Words miss = hn::ShiftLeft<kWeightBits>(rise) - expected;
    Words error = hn::Min(hn::ShiftRight<kErrorShift>(miss ^ shift_signed<31>(miss)), all(kMostError));
    if (mask != nullptr) {
      const auto bytes = hn::LoadU(hn::Rebind<uint8_t, Tag<uint32_t>>(), mask + x);
      const Words kept = hn::PromoteTo(kWords, bytes) - all(1);
      number &= kept;
      error &= kept;
    }
    if (length - x < kLanes) number = hn::IfThenElseZero(hn::FirstN(kWords, length - x), number);
    hn::Store(error, kWords, errors + x);
    hn::Store(offset * all(kTokens) + tokens_of(number, length - x, writer), kWords, sums + x);
  }
  const hn::Rebind<Symbol, Tag<uint32_t>> symbols;
  Symbol* out = writer.next();
  const uint32_t* earlier = row.activity;
  for (size_t x = 0; x < length; x += kLanes) {
    const Words activity = words_at(earlier + x) + hn::ShiftLeft<3>(words_at(errors + x - 1)) +
                           hn::ShiftLeft<2>(words_at(errors + x - 2));
    const auto exact =
        hn::ConvertTo(Tag<float>(), hn::BitCast(kSigned, hn::Min(activity, all(kMostActivity))));
    const Words level = hn::ShiftRight<kLevelShift>(hn::BitCast(kWords, exact)) - all(kFirstLevel);
    const Words symbol = level * all(kLatticeFamilies.size() * kTokens) + words_at(sums + x);
    hn::StoreU(hn::DemoteTo(symbols, hn::BitCast(kSigned, symbol)), symbols, out + x);
  }
  writer.advance(length, mask);
}

void write_rows(const Extent& extent, uint32_t* codes, const uint8_t* mask, TokenWriter& writer) {
  const Stencils stencils(extent, codes, mask, writer.bits());
  Rows row(extent, stencils);
  for (size_t z = 0, at = 0; z < extent[0]; ++z) {
    for (size_t y = 0; y < extent[1]; ++y, at += extent[2]) {
      row.start(z, y, codes + at);
      write_row(row, codes + at, mask == nullptr ? nullptr : mask + at, writer);
    }
  }
}

// The inverse of write_row().
template <bool kMasked>
void read_row(const Rows& row, uint32_t* codes, const uint8_t* mask, TokenReader& reader) {
  const auto left = row.stencils[row.zones.begin].left;
  uint32_t before = *(codes - 1);
  uint32_t error = *(row.errors - 1);
  for (size_t x = 0; x < row.length; ++x) {
    uint32_t* at = codes + x;
    if (kMasked && mask[x] != 0) {
      *at = before;
      row.errors[x] = error = 0;
      continue;
    }
    uint32_t expected =
        row.sums[x] + left[1] * *(at - 2) + left[2] * *(at - 3) + (left[0] - (1U << kWeightBits)) * before;
    if (x < row.zones.begin || x >= row.zones.end) [[unlikely]]
      expected = row.edge_sum(codes, x) - (before << kWeightBits);
    const uint32_t flip = (expected >> (kWeightBits - 1) & 1) - 1;
    const uint32_t offset = ~(expected >> (kWeightBits - 3) ^ flip) & 3;
    const uint32_t activity =
        std::min(row.activity[x] + 4 * *(row.errors + x - 2) + 8 * error, kMostActivity);
    const int low_bits = 30 - __builtin_clz(activity);
    const uint32_t level = 2 * low_bits + (activity >> low_bits) - 2 * std::countr_zero(kLeastActivity);
    const uint32_t turned = unfold_sign(reader.number(level * kLatticeFamilies.size() + offset));
    const uint32_t rise = (turned ^ flip) + ((static_cast<int32_t>(expected + kHalf) >> kWeightBits) - flip);
    const uint32_t miss = (rise << kWeightBits) - expected;
    row.errors[x] = error = std::min(fold_sign(miss) >> (kErrorShift + 1), kMostError);
    *at = before += rise;
  }
}

void read_rows(const Extent& extent, uint32_t* codes, const uint8_t* mask, TokenReader& reader) {
  const Stencils stencils(extent, reader.bits());
  Rows row(extent, stencils);
  for (size_t z = 0, at = 0; z < extent[0]; ++z) {
    for (size_t y = 0; y < extent[1]; ++y, at += extent[2]) {
      row.start(z, y, codes + at);
      if (mask == nullptr) {
        read_row<false>(row, codes + at, nullptr, reader);
      } else {
        read_row<true>(row, codes + at, mask + at, reader);
      }
    }
  }
}

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(write_rows);
HWY_EXPORT(read_rows);

void write_lattice(const Extent& extent, uint32_t* codes, const uint8_t* mask, TokenWriter& writer) {
  if (mask != nullptr) repeat_into_masked({mask, cells_in(extent)}, codes);
  HWY_DYNAMIC_DISPATCH(write_rows)(extent, codes, mask, writer);
}

void read_lattice(const Extent& extent, uint32_t* codes, const uint8_t* mask, TokenReader& reader) {
  HWY_DYNAMIC_DISPATCH(read_rows)(extent, codes, mask, reader);
}

}  // namespace tp::codec
#endif
