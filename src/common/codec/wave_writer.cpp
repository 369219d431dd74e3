// rANS is written backward, and by tables that the whole chunk decides. So a walk first notes each step's
// symbols, and then they are counted, and then coded.
#include <numeric>

#include "common/base/per_thread.hpp"
#include "common/codec/scratch.hpp"
#include "common/codec/wave.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/wave_writer.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/wave_model-inl.hpp"
#include "common/codec/wave_states-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {
namespace wave {

struct WriterMemory {
  GrowingScratch kinds;
  GrowingScratch symbols;
  GrowingScratch numbers;
  GrowingScratch marks;
  GrowingScratch words;
};

// A symbol is a context and a number, so that most steps leave one cache line.
constexpr int kNumberBits = 10;
constexpr uint16_t kNoSymbol = kIdleContext << kNumberBits;
enum class StepKind : uint8_t { kNoNumbers, kSmallNumbers, kLargeNumbers };

// The arrays have kGroupLanes for each step.
struct Notes {
  StepKind* kinds;
  uint16_t* symbols;
  uint16_t* numbers;  // Only of steps with large ones.
  uint16_t* marks;    // As WaveCounts numbers them.

  struct Numbers {
    Choice is_coded;
    Shorts context;
    Shorts number;
  };

  [[nodiscard]] TP_WAVE_INLINE Numbers numbers_at(size_t step, size_t part) const {
    const size_t at = step * kGroupLanes + part * kLanes;
    const Shorts symbol = shorts_at(symbols + at);
    return {symbol != all(kNoSymbol), hn::ShiftRight<kNumberBits>(symbol),
            kinds[step] == StepKind::kLargeNumbers ? shorts_at(numbers + at)
                                                   : symbol & all((1U << kNumberBits) - 1)};
  }
};

struct StepNoter {
  const WaveModel& model;
  Notes notes;
  size_t step = 0;

  TP_WAVE_INLINE void operator()(const WaveHistory::Moment& moment, size_t lane, const uint16_t* codes) {
    Group<Shorts> numbers;
    Shorts coded = all(0);
    Shorts used = all(0);
#pragma GCC unroll 2
    for (size_t part = 0; part < kParts; ++part) {
      const size_t at = step * kGroupLanes + part * kLanes;
      const Cells cells(moment, lane + part * kLanes);
      const Shorts code = shorts_at(codes + part * kLanes);
      Shorts zone = cells.zone();
      Choice is_escape = no_lanes();
      if (model.has_escapes) {
        is_escape = hn::And(zone != all(0), code == all(kEscapeMark));
        const Shorts mark = cells.mark_context() | hn::IfThenElseZero(is_escape, all(kMarkContexts));
        hn::Store(hn::IfThenElse(zone == all(0), all(kNoSymbol), mark), kShorts, notes.marks + at);
        cells.keep_marks(is_escape);
        zone = hn::IfThenZeroElse(is_escape, zone);
      }
      const Choice is_coded = zone != all(0);
      Shorts symbol = all(kNoSymbol);
      Shorts error = all(0);
      numbers[part] = all(0);
      if (any(is_coded)) {
        const Prediction prediction = cells.predict(model, zone);
        numbers[part] = hn::IfThenElseZero(is_coded, prediction.number_of(code));
        error = prediction.error_of(numbers[part]);
        symbol =
            hn::ShiftLeft<kNumberBits>(prediction.context) | (numbers[part] & all((1U << kNumberBits) - 1));
      }
      cells.keep(is_coded, is_escape, code, error);
      hn::Store(symbol, kShorts, notes.symbols + at);
      coded |= zone;
      used |= numbers[part];
    }
    notes.kinds[step] = any(coded != all(0)) ? StepKind::kSmallNumbers : StepKind::kNoNumbers;
    if (any(hn::ShiftRight<kNumberBits>(used) != all(0))) {
      notes.kinds[step] = StepKind::kLargeNumbers;
#pragma GCC unroll 2
      for (size_t part = 0; part < kParts; ++part)
        hn::Store(numbers[part], kShorts, notes.numbers + step * kGroupLanes + part * kLanes);
    }
    ++step;
  }
};

HWY_NOINLINE void note_steps(const WaveShape& shape, const WaveModel& model, const uint16_t* sheet,
                             const Notes& notes) {
  StepNoter noter{model, notes};
  walk<false>(shape, model.has_escapes, sheet, noter);
}

// Neighbours mostly have one symbol, so they count it apart, and do not wait for each other.
class SymbolCounter {
 public:
  TP_WAVE_INLINE void add(Shorts symbols) {
    const auto lanes = lanes_of(symbols);
#pragma GCC unroll 8
    for (size_t lane = 0; lane < kLanes; ++lane) ++counts_[lanes[lane]][lane % kWays];
  }

  [[nodiscard]] uint32_t count_of(size_t symbol) const {
    return std::reduce(counts_[symbol].begin(), counts_[symbol].end(), 0U);
  }

  static constexpr uint16_t kSymbols = 1024;  // One more stands for none.

 private:
  static constexpr size_t kWays = 4;
  std::array<std::array<uint16_t, kWays>, kSymbols + 1> counts_{};
};

// More samples would gain next to nothing.
HWY_NOINLINE WaveCounts count_samples(const Notes& notes, size_t steps, bool has_escapes) {
  const size_t samples = std::min<size_t>(steps, has_escapes ? 768 : 384);
  SymbolCounter tokens;
  SymbolCounter marks;
  for (size_t sample = 0; sample < samples; ++sample) {
    const size_t step = samples == steps ? sample : golden_step(sample) * steps >> 16;
    for (size_t part = 0; part < kParts; ++part) {
      if (has_escapes)
        marks.add(hn::Min(shorts_at(notes.marks + step * kGroupLanes + part * kLanes),
                          all(SymbolCounter::kSymbols)));
      if (notes.kinds[step] == StepKind::kNoNumbers) continue;
      const auto [is_coded, context, number] = notes.numbers_at(step, part);
      tokens.add(context * all(kWaveTokens) + token_of(number, context));
    }
  }
  WaveCounts counts;
  for (size_t symbol = 0; symbol < SymbolCounter::kSymbols; ++symbol) {
    counts.tokens[symbol / kWaveTokens][symbol % kWaveTokens] = tokens.count_of(symbol);
    counts.marks[symbol] = marks.count_of(symbol);
  }
  return counts;
}

TP_WAVE_INLINE void put_numbers(const Notes& notes, size_t step, const WaveTables& tables,
                                Group<WriterStates>& states, uint16_t*& words) {
  Group<Range> ranges;
  Group<Shorts> plain;
  Group<Shorts> counts;
  Shorts most = all(0);
#pragma GCC unroll 2
  for (size_t part = 0; part < kParts; ++part) {
    const auto [is_coded, context, number] = notes.numbers_at(step, part);
    const Shorts token = token_of(number, context);
    ranges[part] = range_of_token(tables, context, token);
    plain[part] = number - least_number_of(token, context);
    counts[part] = hn::IfThenElseZero(is_coded, plain_bits_of(token, context));
    most |= counts[part];
  }
  if (any(most != all(0))) {
    if (any(is_less(all(kMostBitsAtOnce), most))) {
#pragma GCC unroll 2
      for (size_t left = kParts; left > 0; --left)
        states[left - 1].put_bits(hn::ShiftRight<kMostBitsAtOnce>(plain[left - 1]),
                                  hn::ShiftRight<4>(counts[left - 1]), words);
    }
#pragma GCC unroll 2
    for (size_t left = kParts; left > 0; --left)
      states[left - 1].put_bits(plain[left - 1], hn::Min(counts[left - 1], all(kMostBitsAtOnce)), words);
  }
#pragma GCC unroll 2
  for (size_t left = kParts; left > 0; --left) states[left - 1].put(ranges[left - 1], words);
}

// Returns the first word.
HWY_NOINLINE uint16_t* put_steps(const Notes notes, size_t steps, bool has_escapes, const WaveTables& tables,
                                 uint16_t* words) {
  constexpr size_t kStepsAhead = 16;
  Group<WriterStates> states;
#pragma GCC unroll 2
  for (WriterStates& state : states) state = {joined(all(0), all(1))};
  for (size_t step = steps; step-- > 0;) {
    hwy::Prefetch(notes.symbols + (step - std::min(step, kStepsAhead)) * kGroupLanes);
    if (notes.kinds[step] != StepKind::kNoNumbers) put_numbers(notes, step, tables, states, words);
    if (!has_escapes) continue;
#pragma GCC unroll 2
    for (size_t left = kParts; left > 0; --left) {
      const Shorts mark = shorts_at(notes.marks + step * kGroupLanes + (left - 1) * kLanes);
      const Shorts first_escape = first_escape_slot(tables, mark & all(kMarkContexts - 1));
      states[left - 1].put(only_for(mark != all(kNoSymbol),
                                    range_of_mark(hn::TestBit(mark, all(kMarkContexts)), first_escape)),
                           words);
    }
  }
  words -= 2 * kGroupLanes;
#pragma GCC unroll 2
  for (size_t part = 0; part < kParts; ++part) {
    hn::StoreU(low_of(states[part].states), kShorts, words + part * kLanes);
    hn::StoreU(high_of(states[part].states), kShorts, words + kGroupLanes + part * kLanes);
  }
  return words;
}

}  // namespace wave

std::span<const uint16_t> write_sheet(const WaveShape& shape, const WaveModel& model, const uint16_t* sheet,
                                      BitWriter& bits) {
  wave::WriterMemory& memory = per_thread<wave::WriterMemory>();
  const size_t steps = shape.groups() * shape.group_steps();
  const size_t lanes = steps * kGroupLanes;
  const wave::Notes notes{memory.kinds.as<wave::StepKind>(steps), memory.symbols.as<uint16_t>(lanes),
                          memory.numbers.as<uint16_t>(lanes), memory.marks.as<uint16_t>(lanes)};
  wave::note_steps(shape, model, sheet, notes);
  const WaveTables tables =
      choose_wave_tables(wave::count_samples(notes, steps, model.has_escapes), model.has_escapes, bits);
  // A cell takes at most 14 bits for its mark, 14 for its token and 16 plain ones.
  const size_t room = 3 * (shape.rows * shape.lane_cells() + 2 * kGroupLanes);
  uint16_t* const end = memory.words.as<uint16_t>(room) + room;
  return {wave::put_steps(notes, steps, model.has_escapes, tables, end), end};
}

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(write_sheet);

std::span<const uint16_t> write_wave(const WaveShape& shape, const uint16_t* codes, const uint16_t* marked,
                                     bool wraps, BitWriter& bits) {
  bits.put(wraps ? 1 : 0, 1);
  const WaveModel model{fit_wave_weights(shape, codes, marked, bits), marked != nullptr, wraps};
  return HWY_DYNAMIC_DISPATCH(write_sheet)(shape, model, marked == nullptr ? codes : marked, bits);
}

}  // namespace tp::codec
#endif
