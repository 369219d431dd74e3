// The vector operations that the wave coding is written in. Its lanes have 16 bits. Where Highway 1.0 lacks
// an operation on those, this has a portable form, and AVX-512's own instruction. Highway includes this once
// for each target, so it has a toggling guard.
#if defined(TIDEPOOL_CODEC_WAVE_LANES_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef TIDEPOOL_CODEC_WAVE_LANES_INL
#undef TIDEPOOL_CODEC_WAVE_LANES_INL
#else
#define TIDEPOOL_CODEC_WAVE_LANES_INL
#endif

#include "common/codec/lanes-inl.hpp"
#include "common/codec/wave_tables.hpp"
#include "common/codec/wave_weights.hpp"

// A step is quick only as one function, but a compiler takes minutes to instrument one so large.
#if HWY_IS_ASAN || HWY_IS_TSAN || defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
#define TP_WAVE_INLINE inline __attribute__((noinline))
#else
#define TP_WAVE_INLINE HWY_INLINE
#endif

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE::wave {

constexpr Tag<uint16_t> kShorts;
constexpr Tag<int16_t> kSignedShorts;
constexpr Tag<uint32_t> kWords;
constexpr Tag<int32_t> kSignedWords;
constexpr Tag<float> kFloats;
using Shorts = hn::Vec<Tag<uint16_t>>;
using Words = hn::Vec<Tag<uint32_t>>;
using Choice = hn::Mask<Tag<uint16_t>>;

constexpr size_t kLanes = hn::MaxLanes(kShorts);
// A group of lanes is this many vectors.
constexpr size_t kParts = kGroupLanes / kLanes;
template <class V>
using Group = std::array<V, kParts>;

// A vector's lanes in 32 bits: the even ones, and then the odd ones, if it has more than one.
constexpr size_t kHalves = kLanes / hn::MaxLanes(kWords);
using Wide = std::array<Words, kHalves>;

using Eight = std::array<Shorts, 8>;

TP_WAVE_INLINE Shorts all(uint16_t value) { return hn::Set(kShorts, value); }
TP_WAVE_INLINE Shorts shorts_at(const uint16_t* at) { return hn::LoadU(kShorts, at); }
TP_WAVE_INLINE Shorts ones_where(Choice choice) { return hn::VecFromMask(kShorts, choice); }
TP_WAVE_INLINE Choice no_lanes() { return hn::FirstN(kShorts, 0); }
TP_WAVE_INLINE bool any(Choice choice) { return !hn::AllFalse(kShorts, choice); }
TP_WAVE_INLINE Shorts sign_of(Shorts v) {
  return hn::BitCast(kShorts, hn::BroadcastSignBit(hn::BitCast(kSignedShorts, v)));
}
// For lanes under 2^15, which more instruction sets can compare.
TP_WAVE_INLINE Choice is_less(Shorts a, Shorts b) {
  return hn::RebindMask(kShorts, hn::Lt(hn::BitCast(kSignedShorts, a), hn::BitCast(kSignedShorts, b)));
}

#if HWY_TARGET == HWY_SCALAR

TP_WAVE_INLINE Wide joined(Shorts low, Shorts high) {
  return {hn::Set(kWords, uint32_t{high.raw} << 16 | low.raw)};
}
TP_WAVE_INLINE Shorts low_of(const Wide& v) { return all(v[0].raw); }
TP_WAVE_INLINE Shorts high_of(const Wide& v) { return all(v[0].raw >> 16); }
TP_WAVE_INLINE Words subtract_shorts(Words a, Words b) {
  return joined(low_of({a}) - low_of({b}), high_of({a}) - high_of({b}))[0];
}
TP_WAVE_INLINE Words multiply_pairs(Words a, Words b) {
  const auto product = [&](int shift) {
    return static_cast<uint32_t>(static_cast<int16_t>(a.raw >> shift) * static_cast<int16_t>(b.raw >> shift));
  };
  return hn::Set(kWords, product(0) + product(16));
}
TP_WAVE_INLINE Shorts byte_at(const TokenBytes& table, Shorts index) { return all(table[index.raw]); }
TP_WAVE_INLINE Shorts expand(Shorts v, Choice choice, const uint16_t*& words) {
  return any(choice) ? all(*words++) : v;
}
TP_WAVE_INLINE void push_front(Shorts v, Choice choice, uint16_t*& words) {
  if (any(choice)) *--words = v.raw;
}
inline void transpose(const uint16_t* from, size_t from_pitch, uint16_t* to, size_t to_pitch) {
  for (size_t row = 0; row < kGroupLanes; ++row) {
    for (size_t column = 0; column < kGroupLanes; ++column)
      to[column * to_pitch + row] = from[row * from_pitch + column];
  }
}

#else

TP_WAVE_INLINE Shorts as_shorts(Words v) { return hn::BitCast(kShorts, v); }
TP_WAVE_INLINE Words as_words(Shorts v) { return hn::BitCast(kWords, v); }
TP_WAVE_INLINE Shorts low_of(const Wide& v) {
  return hn::OddEven(as_shorts(hn::ShiftLeft<16>(v[1])), as_shorts(v[0]));
}
TP_WAVE_INLINE Shorts high_of(const Wide& v) {
  return hn::OddEven(as_shorts(v[1]), as_shorts(hn::ShiftRight<16>(v[0])));
}
TP_WAVE_INLINE Wide joined(Shorts low, Shorts high) {
  const Wide both{as_words(low), as_words(high)};
  return {as_words(low_of(both)), as_words(high_of(both))};
}
TP_WAVE_INLINE Words subtract_shorts(Words a, Words b) { return as_words(as_shorts(a) - as_shorts(b)); }

// Each lane is two signed halves. Returns the sum of their two products.
TP_WAVE_INLINE Words multiply_pairs(Words a, Words b) {
  auto second = hn::Zero(kSignedWords);
  const auto first =
      hn::ReorderWidenMulAccumulate(kSignedWords, hn::BitCast(kSignedShorts, a),
                                    hn::BitCast(kSignedShorts, b), hn::Zero(kSignedWords), second);
  return hn::BitCast(kWords, hn::RearrangeToOddPlusEven(first, second));
}

// Looks up both bytes of a lane, so a plain index needs a table that starts with a zero.
TP_WAVE_INLINE Shorts byte_at(const TokenBytes& table, Shorts index) {
  const Tag<uint8_t> d;
  return hn::BitCast(kShorts, hn::TableLookupBytes(hn::LoadDup128(d, table.data()), hn::BitCast(d, index)));
}

constexpr size_t kBlockLanes = 8;  // Bytes can be shuffled within a block.

TP_WAVE_INLINE uint32_t bits_of(Choice choice) {
  uint64_t bits = 0;
  hn::StoreMaskBits(kShorts, choice, reinterpret_cast<uint8_t*>(&bits));
  return bits;
}

#if HWY_TARGET == HWY_AVX3_DL

// The chosen lanes get the next words, in order. It reads a whole vector.
TP_WAVE_INLINE Shorts expand(Shorts v, Choice choice, const uint16_t*& words) {
  const Shorts next = shorts_at(words);
  words += hn::CountTrue(kShorts, choice);
  return Shorts{_mm512_mask_expand_epi16(v.raw, choice.raw, next.raw)};
}

// The inverse, which writes backward. It may spoil a vector's worth before the new front.
TP_WAVE_INLINE void push_front(Shorts v, Choice choice, uint16_t*& words) {
  const size_t count = hn::CountTrue(kShorts, choice);
  words -= count;
  hn::BlendedStore(Shorts{_mm512_mask_compress_epi16(v.raw, choice.raw, v.raw)}, hn::FirstN(kShorts, count),
                   kShorts, words);
}

#else

struct alignas(16) BlockShuffles {
  std::array<std::array<uint16_t, kBlockLanes>, 256> spreading{};
  std::array<std::array<uint16_t, kBlockLanes>, 256> packing{};  // Toward the last lane.

  constexpr BlockShuffles() {
    for (unsigned bits = 0; bits < 256; ++bits) {
      for (unsigned lane = 0, rank = 0; lane < kBlockLanes; ++lane) {
        if ((bits >> lane & 1) == 0) continue;
        spreading[bits][lane] = 0x100 + 0x202 * rank;
        packing[bits][kBlockLanes - std::popcount(bits) + rank++] = 0x100 + 0x202 * lane;
      }
    }
  }
};
constexpr BlockShuffles kBlockShuffles;

template <class D>
TP_WAVE_INLINE hn::Vec<D> expand_blocks(D d, uint32_t bits, const uint16_t*& words) {
  if constexpr (hn::MaxLanes(d) == kBlockLanes) {
    const auto next = hn::LoadU(d, words);
    words += hwy::PopCount(bits & 255);
    return hn::TableLookupBytes(next, hn::Load(d, kBlockShuffles.spreading[bits & 255].data()));
  } else {
    const auto lower = expand_blocks(hn::Half<D>(), bits, words);
    return hn::Combine(d, expand_blocks(hn::Half<D>(), bits >> hn::MaxLanes(d) / 2, words), lower);
  }
}
TP_WAVE_INLINE Shorts expand(Shorts v, Choice choice, const uint16_t*& words) {
  return hn::IfThenElse(choice, expand_blocks(kShorts, bits_of(choice), words), v);
}

template <class V>
TP_WAVE_INLINE void push_blocks(V v, uint32_t bits, uint16_t*& words) {
  const hn::DFromV<V> d;
  if constexpr (hn::MaxLanes(d) == kBlockLanes) {
    hn::StoreU(hn::TableLookupBytes(v, hn::Load(d, kBlockShuffles.packing[bits & 255].data())), d,
               words - kBlockLanes);
    words -= hwy::PopCount(bits & 255);
  } else {
    push_blocks(hn::UpperHalf(hn::Half<decltype(d)>(), v), bits >> hn::MaxLanes(d) / 2, words);
    push_blocks(hn::LowerHalf(v), bits, words);
  }
}
TP_WAVE_INLINE void push_front(Shorts v, Choice choice, uint16_t*& words) {
  push_blocks(v, bits_of(choice), words);
}

#endif

template <class V>
TP_WAVE_INLINE void store_blocks(V v, uint16_t* to, size_t pitch) {
  const hn::DFromV<V> d;
  if constexpr (hn::MaxLanes(d) == kBlockLanes) {
    hn::StoreU(v, d, to);
  } else {
    store_blocks(hn::LowerHalf(v), to, pitch);
    store_blocks(hn::UpperHalf(hn::Half<decltype(d)>(), v), to + hn::MaxLanes(d) / 2 * pitch, pitch);
  }
}

// Each block from the place in `table` that `places` has at the block's first lane.
template <class D>
TP_WAVE_INLINE hn::Vec<D> load_blocks(D d, const uint16_t* table, const uint16_t* places) {
  if constexpr (hn::MaxLanes(d) == kBlockLanes) {
    return hn::LoadU(d, table + *places);
  } else {
    return hn::Combine(d, load_blocks(hn::Half<D>(), table, places + hn::MaxLanes(d) / 2),
                       load_blocks(hn::Half<D>(), table, places));
  }
}

TP_WAVE_INLINE void transpose_blocks(Eight& rows) {
#pragma GCC unroll 3
  for (size_t round = 0; round < 3; ++round) {
    rows = {hn::InterleaveLower(rows[0], rows[4]), hn::InterleaveUpper(kShorts, rows[0], rows[4]),
            hn::InterleaveLower(rows[1], rows[5]), hn::InterleaveUpper(kShorts, rows[1], rows[5]),
            hn::InterleaveLower(rows[2], rows[6]), hn::InterleaveUpper(kShorts, rows[2], rows[6]),
            hn::InterleaveLower(rows[3], rows[7]), hn::InterleaveUpper(kShorts, rows[3], rows[7])};
  }
}

// Of a square of kGroupLanes.
inline void transpose(const uint16_t* from, size_t from_pitch, uint16_t* to, size_t to_pitch) {
  for (size_t row = 0; row < kGroupLanes; row += kBlockLanes) {
    for (size_t column = 0; column < kGroupLanes; column += kLanes) {
      Eight rows;
#pragma GCC unroll 8
      for (size_t i = 0; i < kBlockLanes; ++i) rows[i] = shorts_at(from + (row + i) * from_pitch + column);
      transpose_blocks(rows);
#pragma GCC unroll 8
      for (size_t i = 0; i < kBlockLanes; ++i)
        store_blocks(rows[i], to + (column + i) * to_pitch + row, to_pitch);
    }
  }
}

#endif

TP_WAVE_INLINE Wide widened(Shorts v) { return joined(v, all(0)); }

// By counts of 0 to 15.
#if HWY_TARGET == HWY_AVX2 || HWY_TARGET == HWY_SSE4 || HWY_TARGET == HWY_SSSE3
// Highway 1.0's own go through floats here, and do not compile for SSSE3.
TP_WAVE_INLINE Shorts shifted_left(Shorts v, Shorts count) {
  static constexpr TokenBytes kPowers{1, 2, 4, 8, 16, 32, 64, 128};
  return v * byte_at(kPowers, count | hn::ShiftLeft<8>(count ^ all(8)));
}
TP_WAVE_INLINE Shorts shifted_right(Shorts v, Shorts count) {
  return hn::MulHigh(v, shifted_left(all(2), count ^ all(15))) | hn::IfThenElseZero(count == all(0), v);
}
#else
TP_WAVE_INLINE Shorts shifted_left(Shorts v, Shorts count) { return v << count; }
TP_WAVE_INLINE Shorts shifted_right(Shorts v, Shorts count) { return v >> count; }
#endif

#if HWY_TARGET == HWY_AVX3 || HWY_TARGET == HWY_AVX3_DL

// A load across two recent stores would wait for both to end, so these load what was stored.
TP_WAVE_INLINE Shorts one_lane_before(const uint16_t* at) {
  return Shorts{_mm512_permutex2var_epi16(shorts_at(at - kLanes).raw, hn::Iota(kShorts, kLanes - 1).raw,
                                          shorts_at(at).raw)};
}
TP_WAVE_INLINE Words one_lane_before(const uint32_t* at) {
  return Words{
      _mm512_alignr_epi32(hn::Load(kWords, at).raw, hn::Load(kWords, at - kLanes / 2).raw, kLanes / 2 - 1)};
}

TP_WAVE_INLINE Words weight_at(const std::array<uint32_t, kWaveZones>& table, Words zone) {
  return Words{_mm512_permutexvar_epi32(zone.raw, hn::Load(kWords, table.data()).raw)};
}

// From a table of 64, by the index's low bits.
TP_WAVE_INLINE Shorts short_at(const uint16_t* table, Shorts index) {
  return Shorts{_mm512_permutex2var_epi16(shorts_at(table).raw, index.raw, shorts_at(table + kLanes).raw)};
}

TP_WAVE_INLINE Shorts first_escape_slot(const WaveTables& tables, Shorts context) {
  const auto among_two = [&](size_t first) HWY_ATTR {
    return hn::IfThenElse(hn::TestBit(context, all(64)), short_at(&tables.escapes[first + 64], context),
                          short_at(&tables.escapes[first], context));
  };
  const Choice second = hn::TestBit(context, all(128));
  return hn::IfThenElse(hn::TestBit(context, all(256)),
                        hn::IfThenElse(second, among_two(384), among_two(256)),
                        hn::IfThenElse(second, among_two(128), among_two(0)));
}

// Where the slots of eight tokens end, in each lane's context.
TP_WAVE_INLINE Eight token_ends(const WaveTables& tables, Shorts context, size_t first) {
  Eight ends;
#pragma GCC unroll 8
  for (size_t i = 0; i < ends.size(); ++i)
    ends[i] =
        first + i + 1 == kWaveTokens ? all(kWaveSlots) : short_at(tables.by_token[first + i].data(), context);
  return ends;
}

#else

template <class Lane>
TP_WAVE_INLINE hn::Vec<Tag<Lane>> one_lane_before(const Lane* at) {
  return hn::LoadU(Tag<Lane>(), at - 1);
}

TP_WAVE_INLINE Words weight_at(const std::array<uint32_t, kWaveZones>& table, Words zone) {
  if constexpr (2 * hn::MaxLanes(kWords) == kWaveZones) {
    const auto index = hn::IndicesFromVec(kWords, zone & hn::Set(kWords, 7));
    return hn::IfThenElse(hn::TestBit(zone, hn::Set(kWords, 8)),
                          hn::TableLookupLanes(hn::Load(kWords, &table[8]), index),
                          hn::TableLookupLanes(hn::Load(kWords, table.data()), index));
  } else {
    return hn::GatherIndex(kWords, table.data(), hn::BitCast(kSignedWords, zone));
  }
}

TP_WAVE_INLINE Shorts first_escape_slot(const WaveTables& tables, Shorts context) {
  const Choice is_clear = context == all(0);
  if (hn::AllTrue(kShorts, hn::Or(is_clear, context == all(kMarkContexts - 1))))
    return hn::IfThenElse(is_clear, all(tables.escapes.front()), all(tables.escapes.back()));
  auto lanes = lanes_of(context);
#pragma GCC unroll 16
  for (uint16_t& lane : lanes) lane = tables.escapes[lane];
  return shorts_at(lanes.data());
}

TP_WAVE_INLINE Eight token_ends(const WaveTables& tables, Shorts context, size_t first) {
  const auto places = lanes_of(context * all(kWaveTokens));
  const uint16_t* ends = reinterpret_cast<const uint16_t*>(&tables.by_context) + first;
  Eight rows;
#if HWY_TARGET == HWY_SCALAR
  for (size_t i = 0; i < rows.size(); ++i) rows[i] = all(ends[places[0] + i]);
#else
#pragma GCC unroll 8
  for (size_t i = 0; i < rows.size(); ++i) rows[i] = load_blocks(kShorts, ends, &places[i]);
  transpose_blocks(rows);
#endif
  return rows;
}

#endif

}  // namespace tp::codec::HWY_NAMESPACE::wave
HWY_AFTER_NAMESPACE();

#endif
