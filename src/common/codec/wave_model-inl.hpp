// What the wave coding's writer and reader both do: walk the chunk, and predict each step's cells from the
// earlier ones. Highway includes this once for each target, so it has a toggling guard.
//
// At time t, lane y is at cell t - 2y of its row of the sheet. So each neighbour is at a fixed distance in
// time and in lanes, and the cells of one time do not depend on each other.
#if defined(TIDEPOOL_CODEC_WAVE_MODEL_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef TIDEPOOL_CODEC_WAVE_MODEL_INL
#undef TIDEPOOL_CODEC_WAVE_MODEL_INL
#else
#define TIDEPOOL_CODEC_WAVE_MODEL_INL
#endif

#include "common/codec/wave_history.hpp"
#include "common/codec/wave_lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE::wave {

struct Prediction {
  Shorts code;
  Shorts flip;      // All ones if it was rounded up. The residual is then negated.
  Shorts distance;  // From `code`, in 64ths.
  Shorts context;

  [[nodiscard]] TP_WAVE_INLINE Shorts number_of(Shorts actual) const {
    return zigzag(((code - actual) ^ flip) - flip);
  }

  [[nodiscard]] TP_WAVE_INLINE Shorts code_of(Shorts number) const {
    const Shorts sign = ones_where(hn::TestBit(number, all(1))) ^ flip;
    return (code + flip) - (hn::ShiftRight<1>(number) ^ sign);
  }

  // In 32nds.
  [[nodiscard]] TP_WAVE_INLINE Shorts error_of(Shorts number) const {
    constexpr uint16_t kMostError = 1000;
    const Shorts whole = hn::ShiftLeft<5>(hn::Min(hn::AverageRound(number, all(0)), all(kMostError)));
    const Shorts part = hn::ShiftRight<1>(distance);
    return hn::IfThenElse(hn::TestBit(number, all(1)), whole - part, whole + part);
  }
};

// One vector of cells, at one time.
class Cells {
 public:
  TP_WAVE_INLINE Cells(const WaveHistory::Moment& moment, size_t lane) : moment_(moment), lane_(lane) {}

  [[nodiscard]] TP_WAVE_INLINE Shorts zone() const {
    return hn::ShiftRight<12>(shorts_at(moment_.zones + lane_) * shorts_at(moment_.zone_pickers + lane_));
  }

  [[nodiscard]] TP_WAVE_INLINE Shorts mark_context() const {
    return (marks({0, 0, -1}) & all(1)) | hn::ShiftLeft<1>(marks({0, -1, 1}) & all(7)) |
           hn::ShiftLeft<4>(marks({-1, 0, 1}) & all(7)) | hn::ShiftLeft<7>(marks({-1, -1, 0}) & all(1)) |
           hn::ShiftLeft<8>(marks({-1, 1, 0}) & all(1));
  }

  [[nodiscard]] TP_WAVE_INLINE Prediction predict(const WaveModel& model, Shorts zone) const {
    const Shorts level = level_of_errors();
    const Wide sums = weighted_sums(model, zone);
    Wide raised;
#pragma GCC unroll 2
    for (size_t half = 0; half < kHalves; ++half)
      raised[half] = hn::ShiftLeft<16 - kWaveWeightBits>(sums[half]);
    const Shorts fraction = low_of(raised);
    const Shorts flip = hn::Not(sign_of(fraction));
    const Shorts distance = hn::ShiftRight<10>(fraction ^ flip) & all(31);
    const Shorts context = hn::Min(level + all(kSplitContexts - kSplitLevels),
                                   hn::ShiftLeft<2>(level) + hn::ShiftRight<3>(distance));
    return {high_of(raised), flip, distance, hn::IfThenElse(zone != all(0), context, all(kIdleContext))};
  }

  // To its neighbours an escape has the code before it, and a place with no cell has zero.
  TP_WAVE_INLINE void keep(Choice is_coded, Choice is_escape, Shorts code, Shorts error) const {
    const Shorts left = code_of({0, 0, -1});
    const Wide pairs = joined(hn::IfThenElse(is_coded, code, hn::IfThenElseZero(is_escape, left)), left);
#pragma GCC unroll 2
    for (size_t half = 0; half < kHalves; ++half) hn::Store(pairs[half], kWords, pairs_at({}, half));
    hn::Store(hn::IfThenElseZero(is_coded, error), kShorts, shorts_of({}, WaveHistory::kErrors));
  }

  TP_WAVE_INLINE void keep_marks(Choice is_escape) const {
    hn::Store(hn::ShiftLeft<1>(marks({0, 0, -1})) - ones_where(is_escape), kShorts,
              shorts_of({}, WaveHistory::kMarks));
  }

 private:
  [[nodiscard]] TP_WAVE_INLINE uint16_t* row_of(Neighbour to) const {
    return moment_.planes[-to.z][to.x + static_cast<int>(kLaneLag) * to.y];
  }
  [[nodiscard]] TP_WAVE_INLINE uint16_t* shorts_of(Neighbour to, size_t section) const {
    return row_of(to) + (section * moment_.section + lane_) + to.y;
  }
  [[nodiscard]] TP_WAVE_INLINE uint32_t* pairs_at(Neighbour to, size_t half) const {
    const size_t odd = kLanes == 1 ? lane_ % 2 : 0;
    const int lane = static_cast<int>(odd + half) + to.y;
    return reinterpret_cast<uint32_t*>(row_of(to) + ((lane & 1) * moment_.section + lane_ - odd)) +
           (lane >> 1);
  }
  static constexpr bool is_newest_above(Neighbour to) { return to.z == 0 && to.y == -1 && to.x >= 0; }
  [[nodiscard]] TP_WAVE_INLINE Shorts lanes_in(size_t section, Neighbour to) const {
    return is_newest_above(to) ? one_lane_before(shorts_of(to, section) + 1)
                               : shorts_at(shorts_of(to, section));
  }
  [[nodiscard]] TP_WAVE_INLINE Wide pairs(Neighbour to) const {
    Wide both;
    both.front() = kLanes > 1 && is_newest_above(to) ? one_lane_before(pairs_at(to, 0) + 1)
                                                     : hn::LoadU(kWords, pairs_at(to, 0));
    both.back() = hn::LoadU(kWords, pairs_at(to, kHalves - 1));
    return both;
  }
  [[nodiscard]] TP_WAVE_INLINE Shorts code_of(Neighbour to) const { return low_of(pairs(to)); }
  [[nodiscard]] TP_WAVE_INLINE Shorts error(Neighbour to) const { return lanes_in(WaveHistory::kErrors, to); }
  // The neighbour's mark, and in higher bits those to its left.
  [[nodiscard]] TP_WAVE_INLINE Shorts marks(Neighbour to) const { return lanes_in(WaveHistory::kMarks, to); }

  // The nearest pairs come last, since they are the last to be known.
  template <class Term>
  [[nodiscard]] TP_WAVE_INLINE Wide sum_of(Term term) const {
    Wide sums;
    sums.fill(hn::Set(kWords, 1U << (kWaveWeightBits - 1)));
#pragma GCC unroll 12
    for (size_t left = kWavePairs.size(); left > 0; --left) {
      const Wide codes = pairs(kWavePairs[left - 1]);
#pragma GCC unroll 2
      for (size_t half = 0; half < kHalves; ++half) sums[half] += term(left - 1, half, codes[half]);
    }
    return sums;
  }

  // Codes that wrap around are taken relative to a near one.
  [[nodiscard]] HWY_NOINLINE static Wide sum_of_differences(Cells cells, const WaveModel& model,
                                                            Shorts zone) {
    const Shorts near =
        hn::IfThenElse(zone == all(kFirstColumnZone), cells.code_of({-1, 0, 0}), cells.code_of({0, 0, -1}));
    const Wide zones = widened(zone);
    const Wide twice = joined(near, near);
    Wide sums = cells.sum_of([&](size_t pair, size_t half, Words codes) HWY_ATTR {
      return multiply_pairs(weight_at(model.weights[pair], zones[half]), subtract_shorts(codes, twice[half]));
    });
    for (size_t half = 0; half < kHalves; ++half)
      sums[half] += hn::ShiftLeft<kWaveWeightBits>(widened(near)[half]);
    return sums;
  }

  [[nodiscard]] TP_WAVE_INLINE Wide weighted_sums(const WaveModel& model, Shorts zone) const {
    if (model.wraps) return sum_of_differences(*this, model, zone);
    if (kParts > 1 && !any(is_less(all(kMiddleZone), zone))) {
      return sum_of([&](size_t pair, size_t /*half*/, Words codes) HWY_ATTR {
        return multiply_pairs(hn::Set(kWords, model.weights[pair][kMiddleZone]), codes);
      });
    }
    const Wide zones = widened(zone);
    return sum_of([&](size_t pair, size_t half, Words codes) HWY_ATTR {
      return multiply_pairs(weight_at(model.weights[pair], zones[half]), codes);
    });
  }

  // Half octaves of a weighted mean: the exponent of the float, and one bit more.
  [[nodiscard]] TP_WAVE_INLINE Shorts level_of_errors() const {
    const auto mean = [](Shorts a, Shorts b) HWY_ATTR { return hn::AverageRound(a, b); };
    const Shorts behind = mean(mean(error({-1, 0, 0}), mean(error({-1, 0, 1}), error({-1, 0, -1}))),
                               mean(error({-1, -1, 0}), error({-1, 1, 0})));
    const Shorts far =
        mean(mean(error({0, 0, -2}), error({0, -2, 0})), mean(error({0, -1, -1}), error({0, -1, 1})));
    Wide floats = widened(mean(mean(behind, far), mean(error({0, -1, 0}), error({0, 0, -1}))) + all(2));
#pragma GCC unroll 2
    for (Words& half : floats)
      half = hn::BitCast(kWords, hn::ConvertTo(kFloats, hn::BitCast(kSignedWords, half)));
    return hn::ShiftRight<6>(high_of(floats)) - all(std::bit_cast<uint32_t>(2.0F) >> 22);
  }

  const WaveHistory::Moment& moment_;
  size_t lane_;
};

// Calls `step(moment, first lane, codes)` for each time, and in it for each group that is under way. A writer
// finds the step's codes from the sheet there, and a reader leaves them there for the sheet.
template <bool kReads, class Sheet, class Step>
TP_WAVE_INLINE void walk(const WaveShape& shape, bool has_escapes, Sheet* sheet, Step& step) {
  constexpr size_t kSquare = kGroupLanes * kGroupLanes;
  constexpr size_t kGroupLag = kLaneLag * kGroupLanes;
  const WaveHistory history(shape, has_escapes);
  uint16_t* const squares = history.squares();
  const size_t slant = shape.pitch() - kLaneLag;
  const size_t steps = shape.group_steps();
  for (size_t start = 0; start < history.times(); start += kGroupLanes) {
    const size_t first = start < steps ? 0 : (start - steps) / kGroupLag + 1;
    const size_t end = std::min(start / kGroupLag + 1, shape.groups());
    for (size_t group = first; !kReads && group < end; ++group)
      transpose(sheet + group * kGroupLanes * slant + start, slant, squares + group * kSquare, kGroupLanes);
    for (size_t time = 0; time < kGroupLanes; ++time) {
      const WaveHistory::Moment moment = history.at(start + time);
      for (size_t group = first; group < end; ++group)
        step(moment, group * kGroupLanes, squares + group * kSquare + time * kGroupLanes);
    }
    if constexpr (kReads) {
      for (size_t group = first; group < end; ++group)
        transpose(squares + group * kSquare, kGroupLanes, sheet + group * kGroupLanes * slant + start, slant);
    }
  }
}

}  // namespace tp::codec::HWY_NAMESPACE::wave
HWY_AFTER_NAMESPACE();

#endif
