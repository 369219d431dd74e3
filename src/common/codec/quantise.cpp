#include "common/codec/quantise.hpp"

#include <tuple>

#include "common/codec/cells.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/quantise.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

template <class T>
using Floats = hn::Vec<Tag<T>>;
template <class T>
using Codes = hn::Vec<Tag<Bits<T>>>;

template <class T, Tests kTests>
struct GridRule {
  explicit GridRule(const Quantiser<T>& quantiser) : q(quantiser), per_step(1 / quantiser.step) {}

  [[nodiscard]] HWY_INLINE Codes<T> encode(Floats<T> v) const {
    return hn::BitCast(Tag<Bits<T>>(), hn::Add(hn::Mul(v, hn::Set(d, per_step)), hn::Set(d, kRounder<T>)));
  }

  [[nodiscard]] HWY_INLINE Floats<T> decode(Codes<T> codes) const {
    return hn::Mul(hn::Sub(hn::BitCast(d, codes), hn::Set(d, kRounder<T>)), hn::Set(d, q.step));
  }

  // Rounding is monotonic, so a rounded difference strictly below the tolerance proves that the exact one is.
  // NaN and Inf fail the comparison.
  [[nodiscard]] HWY_INLINE auto keeps(Floats<T> v, Floats<T> decoded) const {
    const auto close = hn::Lt(hn::Abs(hn::Sub(decoded, v)), hn::Set(d, q.tolerance));
    if constexpr (kTests == Tests::kTolerance) return close;
    const auto in_range = hn::And(close, hn::Le(hn::Abs(v), hn::Set(d, q.limit)));
    if constexpr (kTests == Tests::kLimit) return in_range;
    const auto fill = hn::Or(hn::Eq(v, hn::Set(d, q.fill)), hn::Eq(decoded, hn::Set(d, q.fill)));
    return hn::AndNot(fill, in_range);
  }

  Tag<T> d;
  Quantiser<T> q;
  T per_step;
};

// Codes of negative values are complemented, so that codes rise with values and -0 keeps its own.
template <class T>
struct MantissaRule {
  explicit MantissaRule(const Quantiser<T>& quantiser) : q(quantiser) {}

  [[nodiscard]] HWY_INLINE Codes<T> sign_of(Codes<T> bits) const {
    return hn::BitCast(du, hn::BroadcastSignBit(hn::BitCast(hn::RebindToSigned<Tag<T>>(), bits)));
  }

  [[nodiscard]] HWY_INLINE Codes<T> encode(Floats<T> v) const {
    const auto rounded = hn::Add(hn::BitCast(du, hn::Abs(v)), hn::Set(du, Bits<T>{1} << q.shift >> 1));
    return hn::Xor(hn::ShiftRightSame(rounded, q.shift), sign_of(hn::BitCast(du, v)));
  }

  [[nodiscard]] HWY_INLINE Floats<T> decode(Codes<T> codes) const {
    const auto magnitude = hn::ShiftLeftSame(hn::Xor(codes, sign_of(codes)), q.shift);
    return hn::BitCast(d, hn::OrAnd(magnitude, codes, hn::BitCast(du, hn::SignBit(d))));
  }

  [[nodiscard]] HWY_INLINE auto keeps(Floats<T> v, Floats<T> decoded) const {
    const auto size = hn::Abs(v);
    const auto large_enough = hn::Or(hn::Ge(size, hn::Set(d, q.least)), hn::Eq(v, decoded));
    const auto fill = hn::Or(hn::Eq(v, hn::Set(d, q.fill)), hn::Eq(decoded, hn::Set(d, q.fill)));
    return hn::AndNot(fill, hn::And(large_enough, hn::Le(size, hn::Set(d, q.limit))));
  }

  Tag<T> d;
  Tag<Bits<T>> du;
  Quantiser<T> q;
};

// The rule is taken by value so that the compiler knows that no store changes it.
template <class T, class Code, class Rule>
void quantise_words(const Rule rule, const T* cells, size_t words, Code* codes, uint64_t* escapes) {
  const Tag<T> d;
  const Tag<Code> dc;
  const auto base = hn::Set(dc, static_cast<Code>(rule.q.base));
  for (size_t word = 0; word < words; ++word, cells += kWordCells, codes += kWordCells) {
    uint64_t kept = 0;
#pragma GCC unroll 8
    for (size_t i = 0; i < kWordCells; i += hn::MaxLanes(dc)) {
      std::array<Codes<T>, hn::MaxLanes(dc) / hn::MaxLanes(d)> wide;
#pragma GCC unroll 4
      for (size_t k = 0; k < wide.size(); ++k) {
        const size_t at = i + k * hn::MaxLanes(d);
        const auto v = hn::LoadU(d, cells + at);
        wide[k] = rule.encode(v);
        uint64_t bits = 0;
        hn::StoreMaskBits(d, rule.keeps(v, rule.decode(wide[k])), reinterpret_cast<uint8_t*>(&bits));
        kept |= bits << at;
      }
      hn::Store(hn::Sub(narrowed<Code>(wide.data()), base), dc, codes + i);
    }
    escapes[word] = ~kept;
  }
}

template <class T, class Code, class Rule>
void quantise_by(const Rule& rule, ByteSpan values, Code* codes, uint64_t* escapes) {
  const size_t words = values.size() / sizeof(T) / kWordCells;
  const size_t rest = values.size() / sizeof(T) % kWordCells;
  quantise_words(rule, cells_of<T>(values), words, codes, escapes);
  if (rest == 0) return;
  quantise_words(rule, last_word(values, T{0}).data(), 1, codes + words * kWordCells, escapes + words);
  escapes[words] &= (uint64_t{1} << rest) - 1;
}

template <class T, class Code>
void quantise(const Quantiser<T>& quantiser, ByteSpan values, Code* codes, uint64_t* escapes) {
  if (quantiser.method == Method::kMantissa) {
    quantise_by<T>(MantissaRule<T>(quantiser), values, codes, escapes);
  } else if (quantiser.tests == Tests::kTolerance) {
    quantise_by<T>(GridRule<T, Tests::kTolerance>(quantiser), values, codes, escapes);
  } else if (quantiser.tests == Tests::kLimit) {
    quantise_by<T>(GridRule<T, Tests::kLimit>(quantiser), values, codes, escapes);
  } else {
    quantise_by<T>(GridRule<T, Tests::kAll>(quantiser), values, codes, escapes);
  }
}

template <class T, class Code, class Rule>
void dequantise_by(const Rule rule, const Code* codes, std::span<std::byte> values) {
  const Tag<T> d;
  const auto base = hn::Set(Tag<Bits<T>>(), rule.q.base);
  const size_t count = values.size() / sizeof(T);
  T* cells = reinterpret_cast<T*>(values.data());
  size_t i = 0;
  for (; i + hn::Lanes(d) <= count; i += hn::Lanes(d)) {
    hn::StoreU(rule.decode(hn::Add(load_widened<Bits<T>>(codes + i), base)), d, cells + i);
  }
  if (i == count) return;
  const auto rest = lanes_of(rule.decode(hn::Add(load_widened<Bits<T>>(codes + i), base)));
  std::memcpy(&values[i * sizeof(T)], rest.data(), (count - i) * sizeof(T));
}

template <class T, class Code>
void dequantise(const Quantiser<T>& quantiser, const Code* codes, std::span<std::byte> values) {
  if (quantiser.method == Method::kMantissa) {
    dequantise_by<T>(MantissaRule<T>(quantiser), codes, values);
  } else {
    dequantise_by<T>(GridRule<T, Tests::kAll>(quantiser), codes, values);
  }
}

auto quantisers() {
  return std::tuple(&quantise<float, uint16_t>, &quantise<float, uint32_t>, &quantise<double, uint16_t>,
                    &quantise<double, uint64_t>);
}

auto dequantisers() {
  return std::tuple(&dequantise<float, uint16_t>, &dequantise<float, uint32_t>, &dequantise<double, uint16_t>,
                    &dequantise<double, uint64_t>);
}

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(quantisers);
HWY_EXPORT(dequantisers);

template <class T, class Code>
void quantise(const Quantiser<T>& quantiser, ByteSpan values, Code* codes, uint64_t* escapes) {
  std::get<decltype(&quantise<T, Code>)>(HWY_DYNAMIC_DISPATCH(quantisers)())(quantiser, values, codes,
                                                                             escapes);
}

template <class T, class Code>
void dequantise(const Quantiser<T>& quantiser, const Code* codes, std::span<std::byte> values) {
  std::get<decltype(&dequantise<T, Code>)>(HWY_DYNAMIC_DISPATCH(dequantisers)())(quantiser, codes, values);
}

template void quantise(const Quantiser<float>&, ByteSpan, uint16_t*, uint64_t*);
template void quantise(const Quantiser<float>&, ByteSpan, uint32_t*, uint64_t*);
template void quantise(const Quantiser<double>&, ByteSpan, uint16_t*, uint64_t*);
template void quantise(const Quantiser<double>&, ByteSpan, uint64_t*, uint64_t*);
template void dequantise(const Quantiser<float>&, const uint16_t*, std::span<std::byte>);
template void dequantise(const Quantiser<float>&, const uint32_t*, std::span<std::byte>);
template void dequantise(const Quantiser<double>&, const uint16_t*, std::span<std::byte>);
template void dequantise(const Quantiser<double>&, const uint64_t*, std::span<std::byte>);

}  // namespace tp::codec
#endif
