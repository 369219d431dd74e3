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

// The slots from `start` to before `end`.
struct Range {
  Shorts start;
  Shorts end;
};

// A binary search among the tokens of each lane's context, which `is_lower(middle slot, half)` steers.
template <class IsLower>
TP_WAVE_INLINE Range search_tokens(const WaveTables& tables, Shorts context, IsLower is_lower) {
  Shorts start = all(0);
  Eight ends = token_ends(tables, context, 0);
  // Large tokens are rare, and only AVX-512 looks them up for less than a branch costs.
  if (const Choice lower = is_lower(ends.back(), ends.size()); kParts == 1 || !hn::AllTrue(kShorts, lower)) {
    const Eight upper = token_ends(tables, context, ends.size());
    start = hn::IfThenZeroElse(lower, ends.back());
#pragma GCC unroll 8
    for (size_t i = 0; i < ends.size(); ++i) ends[i] = hn::IfThenElse(lower, ends[i], upper[i]);
  }
#pragma GCC unroll 3
  for (size_t round = 0; round < 3; ++round) {
    const size_t half = 4 >> round;
    const Choice lower = is_lower(ends[half - 1], half);
    start = hn::IfThenElse(lower, start, ends[half - 1]);
#pragma GCC unroll 4
    for (size_t i = 0; i < half; ++i) ends[i] = hn::IfThenElse(lower, ends[i], ends[half + i]);
  }
  return {start, ends[0]};
}

TP_WAVE_INLINE Range range_of_token(const WaveTables& tables, Shorts context, Shorts token) {
  return search_tokens(tables, context, [&](Shorts /*middle*/, size_t half) HWY_ATTR {
    return (token & all(half)) == all(0);
  });
}

TP_WAVE_INLINE Range range_at_slot(const WaveTables& tables, Shorts context, Shorts slot, Shorts& token) {
  token = all(0);
  return search_tokens(tables, context, [&](Shorts middle, size_t half) HWY_ATTR {
    const Choice lower = is_less(slot, middle);
    token |= hn::IfThenZeroElse(lower, all(half));
    return lower;
  });
}

// The other lanes get all slots, which leaves their states as they are.
TP_WAVE_INLINE Range only_for(Choice lanes, Range range) {
  return {hn::IfThenElseZero(lanes, range.start), hn::IfThenElse(lanes, range.end, all(kWaveSlots))};
}

TP_WAVE_INLINE Range range_of_mark(Choice is_escape, Shorts first_escape) {
  return {hn::IfThenElseZero(is_escape, first_escape),
          hn::IfThenElse(is_escape, all(kWaveSlots), first_escape)};
}

constexpr uint16_t kMostBitsAtOnce = 15;

// The reader's, in halves: then a whole group is one vector of AVX-512.
struct ReaderStates {
  Shorts low;
  Shorts high;

  [[nodiscard]] TP_WAVE_INLINE Shorts slot() const { return low & all(kWaveSlots - 1); }

  TP_WAVE_INLINE void take(Range range, const uint16_t*& words) {
    const Shorts size = range.end - range.start;
    const Shorts rest = slot() - range.start;
    const Shorts quotient = hn::ShiftLeft<16 - kWaveSlotBits>(high) | hn::ShiftRight<kWaveSlotBits>(low);
    const Shorts top = hn::MulHigh(size, quotient) + size * hn::ShiftRight<kWaveSlotBits>(high);
    const Shorts product = size * quotient;
    const Choice carries = product > hn::Not(rest);
    low = product + rest;
    high = hn::IfThenElse(carries, top + all(1), top);
    refill(hn::AndNot(carries, top == all(0)), words);
  }

  TP_WAVE_INLINE Shorts take_bits(Shorts count, const uint16_t*& words) {
    const Shorts bits = hn::AndNot(shifted_left(all(UINT16_MAX), count), low);
    low = shifted_right(low, count) | shifted_left(high + high, count ^ all(kMostBitsAtOnce));
    high = shifted_right(high, count);
    refill(high == all(0), words);
    return bits;
  }

 private:
  TP_WAVE_INLINE void refill(Choice is_low, const uint16_t*& words) {
    high = hn::IfThenElse(is_low, low, high);
    low = expand(low, is_low, words);
  }
};

// The writer's, whole, since it must divide them. Each put waits for the one before, so the way from one
// state to the next is kept short.
struct WriterStates {
  Wide states;

  TP_WAVE_INLINE void put(Range range, uint16_t*& words) {
    const Shorts size = range.end - range.start;
    spill(hn::ShiftLeft<16 - kWaveSlotBits>(size) - all(1), words);
    const Wide sizes = widened(size);
    const Wide starts = widened(range.start);
#pragma GCC unroll 2
    for (size_t half = 0; half < kHalves; ++half) {
      // The quotient is under 2^18, so the nearest integer to this is exact or one too many.
      const auto rounder = hn::Set(kFloats, 0x1p23F);
      const auto inverse =
          hn::Set(kFloats, 1) / hn::ConvertTo(kFloats, hn::BitCast(kSignedWords, sizes[half]));
      const auto rounded = hn::MulAdd(hn::ConvertTo(kFloats, states[half]), inverse, rounder);
      const Words quotient = hn::BitCast(kWords, hn::Xor(rounded, rounder));
      const Words others = hn::Set(kWords, kWaveSlots) - sizes[half];
      const auto rest = hn::BitCast(kSignedWords, states[half] - quotient * sizes[half]);
      states[half] = (states[half] + starts[half] + quotient * others) -
                     (hn::BitCast(kWords, hn::BroadcastSignBit(rest)) & others);
    }
  }

  TP_WAVE_INLINE void put_bits(Shorts bits, Shorts count, uint16_t*& words) {
    spill(shifted_right(all(UINT16_MAX), count), words);
    const Wide counts = widened(count);
    const Wide low_bits = widened(hn::AndNot(shifted_left(all(UINT16_MAX), count), bits));
#pragma GCC unroll 2
    for (size_t half = 0; half < kHalves; ++half)
      states[half] = (states[half] << counts[half]) | low_bits[half];
  }

 private:
  // A state whose high half is over `most` gives up its low half.
  TP_WAVE_INLINE void spill(Shorts most, uint16_t*& words) {
    push_front(low_of(states), high_of(states) > most, words);
    const Wide limits = joined(all(UINT16_MAX), most);
#pragma GCC unroll 2
    for (size_t half = 0; half < kHalves; ++half)
      states[half] =
          hn::IfThenElse(states[half] > limits[half], hn::ShiftRight<16>(states[half]), states[half]);
  }
};

// How many low bits a number loses in a context.
TP_WAVE_INLINE Shorts shift_of(Shorts context) {
  return hn::ShiftRight<1>(hn::SaturatedSub(context, all(kSplitContexts - 2)));
}

TP_WAVE_INLINE Shorts token_of(Shorts number, Shorts context) {
  alignas(16) static constexpr TokenBytes kUpTo15{0, 1, 2, 3, 4, 5, 6, 7, 8, 8, 9, 9, 10, 10, 10, 10};
  alignas(16) static constexpr TokenBytes kMoreByEights{0, 0, 1, 2, 3, 3, 3, 3, 4, 4, 4, 4, 4, 4, 4, 4};
  const Shorts top = hn::Min(shifted_right(number, shift_of(context)), all(kLeastOfLastToken));
  return byte_at(kUpTo15, hn::Min(top, all(15))) +
         byte_at(kMoreByEights, hn::Min(hn::ShiftRight<3>(top), all(15))) -
         ones_where(top == all(kLeastOfLastToken));
}

TP_WAVE_INLINE Shorts least_number_of(Shorts token, Shorts context) {
  return shifted_left(byte_at(kLeastOfToken, token), shift_of(context));
}

// Over kMostBitsAtOnce stands for 16.
TP_WAVE_INLINE Shorts plain_bits_of(Shorts token, Shorts context) {
  return byte_at(kPlainBitsOfToken, token) + shift_of(context);
}

}  // namespace tp::codec::HWY_NAMESPACE::wave
HWY_AFTER_NAMESPACE();

#endif
