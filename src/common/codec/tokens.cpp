#include "common/codec/tokens.hpp"

#include "common/base/per_thread.hpp"
#include "common/codec/scratch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/tokens.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

// For each mask of lanes, the bytes of those that are set.
constexpr auto kWordPicks = [] {
  std::array<std::array<uint16_t, kStates>, 1 << kStates> picks{};
  for (unsigned mask = 0; mask < picks.size(); ++mask) {
    for (unsigned rest = mask, next = 0; rest != 0; rest &= rest - 1)
      picks[mask][next++] = 0x0100 + 0x0202 * std::countr_zero(rest);
  }
  return picks;
}();

// Highway 1.0.3's Compress copies its table to the stack at each call, which took over half of the time.
template <class D>
HWY_INLINE uint16_t* store_words(D d, hn::Vec<D> values, hn::Mask<D> chosen, uint16_t* to) {
  const hn::Rebind<uint16_t, D> dw;
  std::array<uint8_t, 8> mask{};
  hn::StoreMaskBits(d, chosen, mask.data());
  const auto words = hn::DemoteTo(dw, hn::DemoteTo(hn::Rebind<int32_t, D>(), values));
  hn::StoreU(hn::TableLookupBytes(words, hn::LoadU(dw, kWordPicks[mask[0]].data())), dw, to);
  return to + hn::CountTrue(d, chosen);
}

// Codes from the last symbol to the first, so that the reader meets them in order. A symbol's code is its
// first slot, above 16 bits that count the slots that it lacks. Doubles hold the states exactly. Returns the
// end.
uint8_t* code_symbols(std::span<const Symbol> symbols, const uint32_t* codes, uint16_t* words) {
  const hn::CappedTag<double, kStates> d;
  const hn::Rebind<int32_t, decltype(d)> di;
  const hn::Rebind<uint32_t, decltype(d)> du;
  const hn::Rebind<uint16_t, decltype(d)> dw;
  constexpr size_t kLanes = hn::MaxLanes(d);
  std::array<hn::Vec<decltype(d)>, kStates / kLanes> states;  // The last comes first.
  for (auto& state : states) state = hn::Set(d, kLeastState);
  for (size_t end = symbols.size(); end > 0;) {
#pragma GCC unroll 8
    for (auto& state : states) {
      end -= kLanes;
      const auto code =
          hn::GatherIndex(du, codes, hn::Reverse(di, hn::PromoteTo(di, hn::LoadU(dw, &symbols[end]))));
      const auto start = hn::PromoteTo(d, hn::BitCast(di, hn::ShiftRight<kSlotBits>(code)));
      const auto lacking = hn::PromoteTo(d, hn::BitCast(di, code & hn::Set(du, kSlots - 1)));
      const auto slots = hn::Set(d, kSlots) - lacking;
      const auto spills = state >= slots * hn::Set(d, kLeastState);
      const auto high = hn::Floor(state * hn::Set(d, 0x1p-16));
      words = store_words(d, state - high * hn::Set(d, 0x1p16), spills, words);
      state = hn::IfThenElse(spills, high, state);
      const auto quotient = hn::Floor((state + hn::Set(d, 0.5)) * (hn::Set(d, 1) / slots));
      state = hn::MulAdd(quotient, lacking, state + start);
    }
  }
  auto* end = reinterpret_cast<uint8_t*>(words);
#pragma GCC unroll 8
  for (const auto& vector : states) {
    for (const double state : lanes_of(vector))
      store(std::exchange(end, end + kStateBytes), static_cast<uint64_t>(state));
  }
  return end;
}

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(code_symbols);

namespace {

constexpr size_t kMaxSymbols = kMaxContexts * kTokens;
constexpr Symbol kPadding = kMaxSymbols;  // Its code stays 0, which leaves a state as it is.
constexpr unsigned kContextCountBits = 10;

struct TokenMemory {
  Scratch symbols{kMaxStreamSymbols * sizeof(Symbol)};
  Scratch words{kMaxStreamSymbols * sizeof(uint16_t)};
  Scratch counts{2 * kMaxSymbols * sizeof(uint32_t)};
  Scratch codes{(kMaxSymbols + 1) * sizeof(uint32_t)};
};

// Neighbours are often equal, so they are counted apart and do not wait for each other.
const uint32_t* count_symbols(std::span<const Symbol> symbols, size_t kinds) {
  auto* even = per_thread<TokenMemory>().counts.as<uint32_t>();
  uint32_t* odd = even + kinds;
  std::fill_n(even, 2 * kinds, 0);
#pragma GCC unroll 2
  for (size_t i = 1; i < symbols.size(); i += 2) {
    ++even[symbols[i - 1]];
    ++odd[symbols[i]];
  }
  if (symbols.size() % 2 == 1) ++even[symbols.back()];
  for (size_t kind = 0; kind < kinds; ++kind) even[kind] += odd[kind];
  return even;
}

void put_shape(Shape shape, Shape last, BitWriter& bits) {
  bits.put_signed(shape.scale - last.scale, 1);
  bits.put(shape.tail != last.tail ? 1 : 0, 1);
  if (shape.tail != last.tail) bits.put(shape.tail, 2);
}

Shape get_shape(Shape last, BitReader& bits) {
  const int scale = std::clamp(last.scale + bits.get_signed(1), 0, Shape::kScales - 1);
  return {scale, bits.get(1) == 1 ? static_cast<int>(bits.get(2)) : last.tail};
}

// A scale from which the cost falls toward the best one: that of the median token.
int likely_scale(std::span<const uint32_t> counts) {
  int64_t rest = 0;
  for (const uint32_t count : counts) rest += count;
  uint32_t median = 0;
  while ((rest -= 2 * int64_t{counts[median]}) > 0) ++median;
  return std::min<int>(18 + 4 * std::bit_width(least_number_of(median)), Shape::kScales - 1);
}

Shape cheapest_shape(std::span<const uint32_t> counts, Family family, Shape last) {
  const auto cost_of = [&](Shape shape) {
    if (shape.scale < 0 || shape.scale >= Shape::kScales) return UINT64_MAX;
    const TokenTable& table = token_table(family, shape);
    uint64_t cost = kCostOfBit * (BitWriter::signed_width(shape.scale - last.scale, 1) +
                                  (shape.tail != last.tail ? 2 : 0));
    for (size_t token = 0; token < counts.size(); ++token)
      cost += uint64_t{counts[token]} * table.costs[token];
    return cost;
  };
  Shape best = last;
  uint64_t least = cost_of(last);
  const bool binary = family == kBinaryFamily;
  int scale = binary ? Shape::kScales / 2 : likely_scale(counts);
  for (int tail = 0; tail < (binary ? 1 : Shape::kTails); ++tail) {
    uint64_t cost = cost_of({scale, tail});
    for (const int step : {4, -4, 1, -1}) {
      for (uint64_t next = 0; (next = cost_of({scale + step, tail})) < cost; scale += step) cost = next;
    }
    if (cost < least) best = {scale, tail};
    least = std::min(least, cost);
  }
  return best;
}

// Chooses each context's table, fills in the codes of its symbols, and returns the description of the choice.
std::vector<uint8_t> choose_tables(std::span<const Symbol> symbols, const Contexts& contexts,
                                   uint32_t* codes) {
  Symbol highest = 0;
  for (const Symbol symbol : symbols) highest = std::max(highest, symbol);
  const size_t used = highest / kTokens + 1;
  const uint32_t* all_counts = count_symbols(symbols, used * kTokens);
  BitWriter bits;
  bits.put(used, kContextCountBits);
  std::vector<Shape> last(contexts.families.size());
  for (size_t context = 0; context < used; ++context) {
    std::span counts(all_counts + context * kTokens, kTokens);
    while (!counts.empty() && counts.back() == 0) counts = counts.first(counts.size() - 1);
    bits.put(counts.empty() ? 0 : 1, 1);
    if (counts.empty()) continue;
    const size_t turn = context % last.size();
    const Shape shape = cheapest_shape(counts, contexts.families[turn], last[turn]);
    put_shape(shape, std::exchange(last[turn], shape), bits);
    const auto& starts = token_table(contexts.families[turn], shape).starts;
    for (size_t token = 0; token < counts.size(); ++token) {
      const uint32_t slots = starts[token + 1] - starts[token];
      codes[context * kTokens + token] = starts[token] << kSlotBits | (kSlots - slots);
    }
  }
  return bits.finish();
}

}  // namespace

TokenWriter::TokenWriter() : next_(per_thread<TokenMemory>().symbols.as<Symbol>()) {}

void TokenWriter::advance(size_t count, const uint8_t* skipped) {
  if (skipped == nullptr) {
    next_ += count;
    return;
  }
  Symbol* kept = next_;
  for (size_t i = 0; i < count; ++i) {
    *kept = next_[i];
    kept += 1 - skipped[i];
  }
  next_ = kept;
}

std::vector<uint8_t> TokenWriter::finish(const Contexts& contexts) {
  const TokenMemory& memory = per_thread<TokenMemory>();
  const std::span symbols(memory.symbols.as<Symbol>(), next_);
  invariant(symbols.size() <= kMaxStreamSymbols, "a stream has room for its symbols");
  auto* codes = memory.codes.as<uint32_t>();
  std::vector<uint8_t> stream = choose_tables(symbols, contexts, codes);
  const std::vector<uint8_t> plain = bits_.finish();
  stream.insert(stream.end(), plain.begin(), plain.end());
  std::fill_n(next_, kStates, kPadding);
  const std::span padded(symbols.data(), round_up(symbols.size(), kStates));
  stream.insert(stream.end(), memory.words.as<uint8_t>(),
                HWY_DYNAMIC_DISPATCH(code_symbols)(padded, codes, memory.words.as<uint16_t>()));
  return stream;
}

TokenReader::TokenReader(std::span<const uint8_t> stream, const Contexts& contexts)
    : bits_(stream), stream_(stream.data()), word_(stream.last(kLeastStreamBytes).data()) {
  for (size_t i = 0; i < kStates; ++i)
    std::memcpy(&states_[i], stream.last((i + 1) * kStateBytes).data(), kStateBytes);
  tables_.fill(&token_table(contexts.families[0], {}));
  const size_t used = std::min<size_t>(bits_.get(kContextCountBits), contexts.count);
  std::vector<Shape> last(contexts.families.size());
  for (size_t context = 0; context < used; ++context) {
    if (bits_.get(1) == 0) continue;
    const size_t turn = context % last.size();
    last[turn] = get_shape(last[turn], bits_);
    tables_[context] = &token_table(contexts.families[turn], last[turn]);
  }
  bits_.skip_padding();
}

}  // namespace tp::codec
#endif
