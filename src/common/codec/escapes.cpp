// Most runs are short and their lengths erratic, so they are copied in whole groups.
#include "common/codec/escapes.hpp"

#include <bit>
#include <numeric>
#include <tuple>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/escapes.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

// The other lanes are rewritten with what they held: without AVX-512, masked stores are slow.
template <class V>
HWY_INLINE void store_first(V v, size_t count, hn::TFromV<V>* to) {
  const hn::DFromV<V> d;
  hn::StoreU(hn::IfThenElse(hn::FirstN(d, count), v, hn::LoadU(d, to)), d, to);
}

// `room` is how many cells may be touched on both sides. kKeepRest spares those after the run.
template <bool kKeepRest, class Pattern>
HWY_INLINE void copy_run(const Pattern* from, size_t length, size_t room, Pattern* to) {
  const Tag<Pattern> d;
  if (length > kGroupCells || room < kGroupCells) {
    std::memcpy(to, from, length * sizeof(Pattern));
    return;
  }
#pragma GCC unroll 8
  for (size_t i = 0; i < kGroupCells; i += hn::MaxLanes(d)) {
    const auto cells = hn::LoadU(d, from + i);
    if constexpr (kKeepRest) {
      hn::BlendedStore(cells, hn::FirstN(d, length - std::min(length, i)), d, to + i);
    } else {
      hn::StoreU(cells, d, to + i);
    }
  }
}

template <class Code>
HWY_INLINE void fill_run(Code code, size_t length, Code* to) {
  const Tag<Code> d;
  size_t i = 0;
  for (; i + hn::Lanes(d) < length; i += hn::Lanes(d)) hn::StoreU(hn::Set(d, code), d, to + i);
  store_first(hn::Set(d, code), length - i, to + i);
}

template <class Pattern, class Code>
size_t take_escapes(std::span<const uint32_t> runs, ByteSpan values, Code* codes, Pattern* patterns) {
  const size_t cells = values.size() / sizeof(Pattern);
  size_t cell = 0;
  size_t taken = 0;
  for (size_t run = 0; run < runs.size(); run += 2) {
    cell += runs[run];
    const size_t length = runs[run + 1];
    copy_run<false>(cells_of<Pattern>(values) + cell, length, cells - cell, patterns + taken);
    fill_run(*(codes + cell - 1), length, codes + cell);
    cell += length;
    taken += length;
  }
  return taken;
}

template <class Pattern>
bool restore_escapes(std::span<const uint32_t> runs, std::span<const Pattern> patterns,
                     std::span<std::byte> values) {
  const size_t cells = values.size() / sizeof(Pattern);
  size_t cell = 0;
  for (size_t run = 0; run + 1 < runs.size(); run += 2) {
    cell += runs[run];
    const size_t length = runs[run + 1];
    if (length > patterns.size() || cell + length > cells) return false;
    copy_run<true>(patterns.data(), length, cells - cell, reinterpret_cast<Pattern*>(values.data()) + cell);
    cell += length;
    patterns = patterns.subspan(length);
  }
  return runs.size() % 2 == 0 && patterns.empty();
}

void find_code(std::span<const uint16_t> codes, uint16_t code, uint64_t* bitmap) {
  const Tag<uint16_t> d;
  for (size_t word = 0; word < divide_up(codes.size(), kWordCells); ++word) {
    // Bytes, since GCC 12 can widen a mask wrongly: journal/bugs/compiler-widened-a-mask.md.
    std::array<uint8_t, 2 * sizeof(uint64_t)> found{};
#pragma GCC unroll 4
    for (size_t i = 0; i < kWordCells; i += hn::MaxLanes(d)) {
      const auto equal = hn::Load(d, codes.data() + word * kWordCells + i) == hn::Set(d, code);
      const uint8_t earlier = found[i / 8];  // Of narrower vectors in the same byte.
      hn::StoreMaskBits(d, equal, &found[i / 8]);
      if constexpr (hn::MaxLanes(d) < 8) found[i / 8] = earlier | found[i / 8] << i % 8;
    }
    std::memcpy(&bitmap[word], found.data(), sizeof(uint64_t));
  }
  if (const size_t rest = codes.size() % kWordCells; rest > 0)
    bitmap[codes.size() / kWordCells] &= (uint64_t{1} << rest) - 1;
}

void fill_runs(std::span<const uint32_t> runs, uint16_t code, uint16_t* codes) {
  for (size_t run = 0; run < runs.size(); codes += runs[run] + runs[run + 1], run += 2)
    fill_run(code, runs[run + 1], codes + runs[run]);
}

bool needs_16_bits(std::span<const uint16_t> codes) {
  const Tag<uint16_t> d;
  auto used = hn::Zero(d);
  size_t i = 0;
  for (; i + hn::Lanes(d) <= codes.size(); i += hn::Lanes(d)) used |= hn::Load(d, &codes[i]);
  return std::accumulate(codes.begin() + i, codes.end(), or_of_lanes(used), std::bit_or()) > INT16_MAX;
}

auto takers() {
  return std::tuple(&take_escapes<uint32_t, uint16_t>, &take_escapes<uint32_t, uint32_t>,
                    &take_escapes<uint64_t, uint16_t>, &take_escapes<uint64_t, uint64_t>);
}

auto restorers() { return std::tuple(&restore_escapes<uint32_t>, &restore_escapes<uint64_t>); }

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(find_code);
HWY_EXPORT(fill_runs);
HWY_EXPORT(needs_16_bits);
HWY_EXPORT(takers);
HWY_EXPORT(restorers);

void find_code(std::span<const uint16_t> codes, uint16_t code, uint64_t* bitmap) {
  HWY_DYNAMIC_DISPATCH(find_code)(codes, code, bitmap);
}

void fill_runs(std::span<const uint32_t> runs, uint16_t code, uint16_t* codes) {
  HWY_DYNAMIC_DISPATCH(fill_runs)(runs, code, codes);
}

bool needs_16_bits(std::span<const uint16_t> codes) { return HWY_DYNAMIC_DISPATCH(needs_16_bits)(codes); }

std::span<uint32_t> find_runs(const uint64_t* bitmap, size_t cells, uint32_t* runs) {
  size_t count = 0;
  size_t start = 0;
  uint64_t previous = 0;
  for (size_t word = 0; word < divide_up(cells, kWordCells); ++word) {
    const uint64_t bits = bitmap[word];
    for (uint64_t edges = bits ^ (bits << 1 | previous); edges != 0; edges &= edges - 1) {
      const size_t edge = word * kWordCells + std::countr_zero(edges);
      runs[count++] = edge - start;
      start = edge;
    }
    previous = bits >> 63;
  }
  if (count % 2 == 1) runs[count++] = cells - start;
  return {runs, count};
}

template <class Pattern, class Code>
size_t take_escapes(std::span<const uint32_t> runs, ByteSpan values, Code* codes, Pattern* patterns) {
  return std::get<decltype(&take_escapes<Pattern, Code>)>(HWY_DYNAMIC_DISPATCH(takers)())(runs, values, codes,
                                                                                          patterns);
}

template <class Pattern>
bool restore_escapes(std::span<const uint32_t> runs, std::span<const Pattern> patterns,
                     std::span<std::byte> values) {
  return std::get<decltype(&restore_escapes<Pattern>)>(HWY_DYNAMIC_DISPATCH(restorers)())(runs, patterns,
                                                                                          values);
}

template size_t take_escapes(std::span<const uint32_t>, ByteSpan, uint16_t*, uint32_t*);
template size_t take_escapes(std::span<const uint32_t>, ByteSpan, uint32_t*, uint32_t*);
template size_t take_escapes(std::span<const uint32_t>, ByteSpan, uint16_t*, uint64_t*);
template size_t take_escapes(std::span<const uint32_t>, ByteSpan, uint64_t*, uint64_t*);
template bool restore_escapes(std::span<const uint32_t>, std::span<const uint32_t>, std::span<std::byte>);
template bool restore_escapes(std::span<const uint32_t>, std::span<const uint64_t>, std::span<std::byte>);

}  // namespace tp::codec
#endif
