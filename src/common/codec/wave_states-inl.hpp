// The wave coding's entropy coder: a 32-bit rANS state in each lane, and one stream of 16-bit words for all.
// A state under 2^16 takes the next word, the lowest lane first. The writer undoes the reader's steps, from
// the last to the first. Highway includes this once for each target, so it has a toggling guard.
#if defined(TIDEPOOL_CODEC_WAVE_STATES_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef TIDEPOOL_CODEC_WAVE_STATES_INL
#undef TIDEPOOL_CODEC_WAVE_STATES_INL
#else
#define TIDEPOOL_CODEC_WAVE_STATES_INL
#endif

#include "common/codec/wave_lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE::wave {

// The other lanes get all slots, which leaves their states as they are.
HWY_INLINE Range only_for(Choice lanes, Range range) {
  return {hn::IfThenElseZero(lanes, range.start), hn::IfThenElse(lanes, range.end, all(kWaveSlots))};
}

HWY_INLINE Range range_of_mark(Choice is_escape, Shorts first_escape) {
  return {hn::IfThenElseZero(is_escape, first_escape),
          hn::IfThenElse(is_escape, all(kWaveSlots), first_escape)};
}

constexpr uint16_t kMostBitsAtOnce = 15;

struct States {
  Shorts low;
  Shorts high;

  [[nodiscard]] HWY_INLINE Shorts slot() const { return low & all(kWaveSlots - 1); }

  HWY_INLINE void take(Range range, const uint16_t*& words) {
    const Shorts size = range.end - range.start;
    const Shorts rest = slot() - range.start;
    const Shorts quotient = hn::ShiftLeft<16 - kWaveSlotBits>(high) | hn::ShiftRight<kWaveSlotBits>(low);
    const Shorts top = hn::MulHigh(size, quotient) + size * hn::ShiftRight<kWaveSlotBits>(high);
    low = size * quotient + rest;
    high = hn::IfThenElse(low < rest, top + all(1), top);
    refill(words);
  }

  HWY_INLINE Shorts take_bits(Shorts count, const uint16_t*& words) {
    const Shorts bits = hn::AndNot(shifted_left(all(UINT16_MAX), count), low);
    low = shifted_right(low, count) | shifted_left(high + high, count ^ all(kMostBitsAtOnce));
    high = shifted_right(high, count);
    refill(words);
    return bits;
  }

  HWY_INLINE void put(Range range, uint16_t*& words) {
    const Shorts size = range.end - range.start;
    spill(hn::Not(is_less(hn::ShiftRight<16 - kWaveSlotBits>(high), size)), words);
    Wide states = joined(low, high);
    const Wide sizes = widened(size);
    const Wide starts = widened(range.start);
#pragma GCC unroll 2
    for (size_t half = 0; half < kHalves; ++half) {
      // The quotient is under 2^18, so this is exact or one short.
      const auto inverse =
          hn::Set(kFloats, 0.999999F) / hn::ConvertTo(kFloats, hn::BitCast(kSignedWords, sizes[half]));
      const Words quotient =
          hn::BitCast(kWords, hn::ConvertTo(kSignedWords, hn::ConvertTo(kFloats, states[half]) * inverse));
      const Words others = hn::Set(kWords, kWaveSlots) - sizes[half];
      const Words rest = states[half] - quotient * sizes[half];
      const auto is_exact = hn::BitCast(kSignedWords, rest) < hn::BitCast(kSignedWords, sizes[half]);
      const Words next = hn::ShiftLeft<kWaveSlotBits>(quotient) + starts[half] + rest;
      states[half] = hn::IfThenElse(hn::RebindMask(kWords, is_exact), next, next + others);
    }
    low = low_of(states);
    high = high_of(states);
  }

  HWY_INLINE void put_bits(Shorts bits, Shorts count, uint16_t*& words) {
    const Shorts others = count ^ all(kMostBitsAtOnce);
    spill(shifted_right(hn::ShiftRight<1>(high), others) != all(0), words);
    high = shifted_left(high, count) | shifted_right(hn::ShiftRight<1>(low), others);
    low = shifted_left(low, count) | hn::AndNot(shifted_left(all(UINT16_MAX), count), bits);
  }

 private:
  HWY_INLINE void refill(const uint16_t*& words) {
    const Choice is_low = high == all(0);
    high = hn::IfThenElse(is_low, low, high);
    low = hn::IfThenElse(is_low, expand(is_low, words), low);
  }

  HWY_INLINE void spill(Choice is_full, uint16_t*& words) {
    push_front(low, is_full, words);
    low = hn::IfThenElse(is_full, high, low);
    high = hn::IfThenZeroElse(is_full, high);
  }
};

// How many low bits a number loses in a context.
HWY_INLINE Shorts shift_of(Shorts context) {
  return hn::ShiftRight<1>(hn::SaturatedSub(context, all(kSplitContexts - 2)));
}

HWY_INLINE Shorts token_of(Shorts number, Shorts context) {
  alignas(16) static constexpr TokenBytes kUpTo15{0, 1, 2, 3, 4, 5, 6, 7, 8, 8, 9, 9, 10, 10, 10, 10};
  alignas(16) static constexpr TokenBytes kMoreByEights{0, 0, 1, 2, 3, 3, 3, 3, 4, 4, 4, 4, 4, 4, 4, 4};
  const Shorts top = hn::Min(shifted_right(number, shift_of(context)), all(kLeastOfLastToken));
  return byte_at(kUpTo15, hn::Min(top, all(15))) +
         byte_at(kMoreByEights, hn::Min(hn::ShiftRight<3>(top), all(15))) -
         ones_where(top == all(kLeastOfLastToken));
}

HWY_INLINE Shorts least_number_of(Shorts token, Shorts context) {
  return shifted_left(byte_at(kLeastOfToken, token), shift_of(context));
}

// Over kMostBitsAtOnce stands for 16.
HWY_INLINE Shorts plain_bits_of(Shorts token, Shorts context) {
  return byte_at(kPlainBitsOfToken, token) + shift_of(context);
}

}  // namespace tp::codec::HWY_NAMESPACE::wave
HWY_AFTER_NAMESPACE();

#endif
