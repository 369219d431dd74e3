#include "common/base/per_thread.hpp"
#include "common/codec/scratch.hpp"
#include "common/codec/wave.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/wave_reader.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/wave_model-inl.hpp"
#include "common/codec/wave_states-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {
namespace wave {

// A step reads the marks of all its lanes, then their tokens, their plain bits, and any 16th plain bits.
struct StepReader {
  const WaveModel& model;
  const WaveTables& tables;
  const uint16_t* words;
  const uint16_t* end;
  Group<ReaderStates> states;

  TP_WAVE_INLINE void operator()(const WaveHistory::Moment& moment, size_t lane, uint16_t* codes) {
    words = std::min(words, end);
    Group<Shorts> zones;  // Of the cells that are coded.
    Group<Choice> escapes;
    Shorts coded = all(0);
#pragma GCC unroll 2
    for (size_t part = 0; part < kParts; ++part) {
      const Cells cells(moment, lane + part * kLanes);
      zones[part] = cells.zone();
      escapes[part] = model.has_escapes ? read_marks(cells, zones[part] != all(0), states[part]) : no_lanes();
      zones[part] = hn::IfThenZeroElse(escapes[part], zones[part]);
      coded |= zones[part];
    }
    Group<Prediction> predictions{};
    Group<Shorts> numbers{};
    if (any(coded != all(0))) read_numbers(moment, lane, zones, predictions, numbers);
#pragma GCC unroll 2
    for (size_t part = 0; part < kParts; ++part) {
      const Shorts code = predictions[part].code_of(numbers[part]);
      Cells(moment, lane + part * kLanes)
          .keep(zones[part] != all(0), escapes[part], code, predictions[part].error_of(numbers[part]));
      hn::Store(hn::IfThenElse(escapes[part], all(kEscapeMark), code), kShorts, codes + part * kLanes);
    }
  }

  TP_WAVE_INLINE Choice read_marks(const Cells& cells, Choice is_cell, ReaderStates& state) {
    const Shorts first_escape = first_escape_slot(tables, cells.mark_context());
    const Choice is_escape = hn::AndNot(is_less(state.slot(), first_escape), is_cell);
    state.take(only_for(is_cell, range_of_mark(is_escape, first_escape)), words);
    cells.keep_marks(is_escape);
    return is_escape;
  }

  TP_WAVE_INLINE void read_numbers(const WaveHistory::Moment& moment, size_t lane, const Group<Shorts>& zones,
                                   Group<Prediction>& predictions, Group<Shorts>& numbers) {
    Group<Shorts> counts;
    Shorts most = all(0);
#pragma GCC unroll 2
    for (size_t part = 0; part < kParts; ++part) {
      predictions[part] = Cells(moment, lane + part * kLanes).predict(model, zones[part]);
      const Shorts context = predictions[part].context;
      const Choice is_coded = zones[part] != all(0);
      Shorts token;
      states[part].take(range_at_slot(tables, context, states[part].slot(), token), words);
      numbers[part] = least_number_of(token, context);
      counts[part] = hn::IfThenElseZero(is_coded, plain_bits_of(token, context));
      most |= counts[part];
    }
    if (!any(most != all(0))) return;
#pragma GCC unroll 2
    for (size_t part = 0; part < kParts; ++part)
      numbers[part] += states[part].take_bits(hn::Min(counts[part], all(kMostBitsAtOnce)), words);
    if (!any(is_less(all(kMostBitsAtOnce), most))) return;
#pragma GCC unroll 2
    for (size_t part = 0; part < kParts; ++part)
      numbers[part] +=
          hn::ShiftLeft<kMostBitsAtOnce>(states[part].take_bits(hn::ShiftRight<4>(counts[part]), words));
  }
};

}  // namespace wave

// `words` starts with the low halves of the states and their high halves.
void read_sheet(const WaveShape& shape, const WaveModel& model, const WaveTables& tables,
                std::span<const uint16_t> words, uint16_t* sheet) {
  wave::StepReader reader{model, tables, words.data() + 2 * kGroupLanes, words.data() + words.size(), {}};
#pragma GCC unroll 2
  for (size_t part = 0; part < wave::kParts; ++part) {
    const uint16_t* low = words.data() + part * wave::kLanes;
    reader.states[part] = {wave::shorts_at(low), wave::shorts_at(low + kGroupLanes)};
  }
  wave::walk<true>(shape, model.has_escapes, sheet, reader);
}

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(read_sheet);

namespace {

struct WaveReaderMemory {
  GrowingScratch words;
};

}  // namespace

void read_wave(const WaveShape& shape, bool has_escapes, BitReader& bits, std::span<const uint8_t> words,
               uint16_t* sheet) {
  const bool wraps = bits.get(1) == 1;
  const WaveModel model{read_wave_weights(shape, bits), has_escapes, wraps};
  const WaveTables tables = read_wave_tables(has_escapes, bits);
  // Each step starts within the words, and takes at most four in each lane. Zeros follow them.
  constexpr size_t kPadding = 5 * kGroupLanes;
  const size_t count = words.size() / sizeof(uint16_t);
  auto* padded = per_thread<WaveReaderMemory>().words.as<uint16_t>(count + kPadding);
  std::copy_n(words.data(), count * sizeof(uint16_t), reinterpret_cast<uint8_t*>(padded));
  std::fill_n(padded + count, kPadding, 0);
  HWY_DYNAMIC_DISPATCH(read_sheet)(shape, model, tables, {padded, count}, sheet);
}

}  // namespace tp::codec
#endif
