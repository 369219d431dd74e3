#include "common/codec/triples.hpp"

#include <tuple>

#include "common/codec/cells.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/triples.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

template <class T>
size_t split(const T* cells, size_t count, T* planes) {
  const Tag<T> d;
  const size_t whole = count / kWordCells * kWordCells;
  for (size_t i = 0; i < whole; i += hn::Lanes(d)) {
    std::array<hn::Vec<Tag<T>>, 3> parts;
    hn::LoadInterleaved3(d, cells + 3 * i, parts[0], parts[1], parts[2]);
#pragma GCC unroll 3
    for (size_t part = 0; part < 3; ++part) hn::StoreU(parts[part], d, planes + part * count + i);
  }
  return whole;
}

template <class T>
size_t join(const T* planes, size_t count, T* cells) {
  const Tag<T> d;
  const size_t whole = count / kWordCells * kWordCells;
  for (size_t i = 0; i < whole; i += hn::Lanes(d)) {
    hn::StoreInterleaved3(hn::LoadU(d, planes + i), hn::LoadU(d, planes + count + i),
                          hn::LoadU(d, planes + 2 * count + i), d, cells + 3 * i);
  }
  return whole;
}

template <class T>
HWY_INLINE auto square(const T* values) {
  const Tag<double> d;
  if constexpr (std::is_same_v<T, double>) {
    return hn::Mul(hn::LoadU(d, values), hn::LoadU(d, values));
  } else {
    const auto wide = hn::PromoteTo(d, hn::LoadU(hn::Rebind<T, Tag<double>>(), values));
    return hn::Mul(wide, wide);
  }
}

template <class T>
size_t magnitudes(const T* cells, size_t count, double* levels) {
  const Tag<double> d;
  std::array<T, 3 * kWordCells> word;
  size_t done = 0;
  for (; done + kWordCells <= count; done += kWordCells) {
    split(cells + 3 * done, kWordCells, word.data());
    for (size_t i = 0; i < kWordCells; i += hn::Lanes(d)) {
      const auto sum = hn::Add(hn::Add(square(&word[i]), square(&word[kWordCells + i])),
                               square(&word[2 * kWordCells + i]));
      hn::StoreU(hn::Sqrt(sum), d, levels + done + i);
    }
  }
  return done;
}

template <class T>
constexpr Triples<T> kTriples{&split<T>, &join<T>, &magnitudes<T>};

auto all_triples() { return std::tuple(kTriples<float>, kTriples<double>); }

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(all_triples);

template <class T>
Triples<T> triples() {
  return std::get<Triples<T>>(HWY_DYNAMIC_DISPATCH(all_triples)());
}

template Triples<float> triples();
template Triples<double> triples();

}  // namespace tp::codec
#endif
