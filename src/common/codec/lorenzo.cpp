#include "common/codec/lorenzo.hpp"

#include <bit>
#include <tuple>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/lorenzo.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

using Steps = std::array<size_t, 3>;

// The difference along the first kAxes of `steps`.
template <size_t kAxes, class D>
HWY_INLINE hn::Vec<D> difference(D d, const hn::TFromD<D>* at, const Steps& steps) {
  if constexpr (kAxes == 0) {
    return hn::LoadU(d, at);
  } else {
    return hn::Sub(difference<kAxes - 1>(d, at, steps),
                   difference<kAxes - 1>(d, at - steps[kAxes - 1], steps));
  }
}

// What difference() takes away from the code at `at`. It reads only earlier codes.
template <size_t kAxes, class D>
HWY_INLINE hn::Vec<D> prediction(D d, const hn::TFromD<D>* at, const Steps& steps) {
  if constexpr (kAxes == 0) {
    return hn::Zero(d);
  } else {
    return hn::Add(prediction<kAxes - 1>(d, at, steps),
                   difference<kAxes - 1>(d, at - steps[kAxes - 1], steps));
  }
}

template <class V>
HWY_INLINE V unzigzag(V v) {
  const hn::DFromV<V> d;
  return hn::Xor(hn::ShiftRight<1>(v), hn::Sub(hn::Zero(d), hn::And(v, hn::Set(d, 1))));
}

template <class V>
HWY_INLINE V bit_width(V v) {
#pragma GCC unroll 6
  for (size_t shift = 1; shift < 8 * sizeof(hn::TFromV<V>); shift *= 2) {
    v = hn::Or(v, hn::ShiftRightSame(v, static_cast<int>(shift)));
  }
  return hn::PopulationCount(v);
}

// Adds the bit widths of one vector's residuals under each set of axes.
template <class Code>
HWY_INLINE void add_costs(const Code* at, const Steps& steps, std::array<hn::Vec<Tag<Code>>, 8>& costs) {
  std::array<hn::Vec<Tag<Code>>, 8> corners;
#pragma GCC unroll 8
  for (size_t i = 0; i < 8; ++i) {
    corners[i] =
        hn::LoadU(Tag<Code>(), at - (i & 1) * steps[0] - (i >> 1 & 1) * steps[1] - (i >> 2) * steps[2]);
  }
#pragma GCC unroll 3
  for (size_t axis = 1; axis < 8; axis *= 2) {
#pragma GCC unroll 8
    for (size_t i = 0; i < 8; ++i) {
      if ((i & axis) != 0) corners[i] = hn::Sub(corners[i - axis], corners[i]);
    }
  }
#pragma GCC unroll 8
  for (size_t i = 0; i < 8; ++i) costs[i] = hn::Add(costs[i], bit_width(zigzag(corners[i])));
}

template <class Code>
unsigned best_axes(const Code* codes, size_t count, const Strides& strides, size_t samples) {
  const Tag<Code> d;
  const size_t words = count / kWordCells;
  if (words == 0) return strides.count > 0 ? 1 : 0;
  std::array<hn::Vec<Tag<Code>>, 8> costs;
  costs.fill(hn::Zero(d));
  for (size_t sample = 1; sample <= samples; ++sample) {
    const Code* word = codes + (golden_step(sample) * words >> 16) * kWordCells;
    for (size_t i = 0; i < kWordCells; i += hn::Lanes(d)) add_costs(word + i, strides.cells, costs);
  }
  std::array<size_t, 8> totals{};
  const size_t choices = size_t{1} << strides.count;
  for (size_t axes = 0; axes < choices; ++axes) {
    for (const Code lane : lanes_of(costs[axes])) totals[axes] += lane;
  }
  return std::min_element(totals.begin(), totals.begin() + choices) - totals.begin();
}

// Returns the OR of the residuals.
template <size_t kAxes, class Code>
Code find_residuals(const Code* codes, size_t count, const Steps steps, Code* residuals) {
  const Tag<Code> d;
  auto used = hn::Zero(d);
  size_t i = 0;
  for (; i + hn::Lanes(d) <= count; i += hn::Lanes(d)) {
    const auto residual = zigzag(difference<kAxes>(d, codes + i, steps));
    used = hn::Or(used, residual);
    hn::Store(residual, d, residuals + i);
  }
  if (i < count) {
    const auto residual =
        hn::IfThenElseZero(hn::FirstN(d, count - i), zigzag(difference<kAxes>(d, codes + i, steps)));
    used = hn::Or(used, residual);
    hn::Store(residual, d, residuals + i);
  }
  std::fill(residuals + count, residuals + round_up(count, kWordCells), 0);
  return or_of_lanes(used);
}

template <class Code>
size_t to_planes(const Code* codes, size_t count, const Strides& strides, Planes& planes) {
  constexpr std::array kByAxes{&find_residuals<0, Code>, &find_residuals<1, Code>, &find_residuals<2, Code>,
                               &find_residuals<3, Code>};
  const Tag<Code> d;
  alignas(kVectorBytes) std::array<Code, kTileCells> residuals;
  const Code bits = kByAxes[strides.count](codes, count, strides.cells, residuals.data());
  const size_t used = divide_up(std::bit_width(bits), 8);
  const size_t padded = round_up(count, kWordCells);
  for (size_t plane = 0; plane < used; ++plane) {
#pragma GCC unroll 2
    for (size_t i = 0; i < padded; i += hn::Lanes(d)) {
      const auto shifted = hn::ShiftRightSame(hn::Load(d, &residuals[i]), static_cast<int>(8 * plane));
      store_narrowed(shifted, &planes[plane][i]);
    }
  }
  return used;
}

template <class Code>
void join_planes(const Planes& planes, size_t used, size_t count, Code* residuals) {
  const Tag<Code> d;
  for (size_t i = 0; i < count; i += hn::Lanes(d)) {
    auto joined = hn::Zero(d);
    for (size_t plane = used; plane-- > 0;) {
      joined = hn::Or(hn::ShiftLeft<8>(joined), load_widened<Code>(&planes[plane][i]));
    }
    hn::Store(unzigzag(joined), d, residuals + i);
  }
}

template <class Code>
void running_sum(Code start, size_t count, Code* codes) {
  const hn::CappedTag<Code, 16 / sizeof(Code)> d;
  auto carry = hn::Set(d, start);
  for (size_t i = 0; i < count; i += hn::Lanes(d)) {
    auto v = hn::Load(d, codes + i);
#if HWY_TARGET != HWY_SCALAR
    if constexpr (sizeof(Code) <= 2) v = hn::Add(v, hn::ShiftLeftBytes<2>(d, v));
    if constexpr (sizeof(Code) <= 4) v = hn::Add(v, hn::ShiftLeftBytes<4>(d, v));
    v = hn::Add(v, hn::ShiftLeftBytes<8>(d, v));
#endif
    hn::Store(hn::Add(v, carry), d, codes + i);
    carry = hn::Add(carry, hn::Broadcast<hn::MaxLanes(d) - 1>(v));
  }
}

// A load that straddles a recent vector store stalls, so on very short rows scalar code is faster.
template <size_t kAxes, class Code>
void add_predictions_singly(const Steps steps, size_t count, Code* codes) {
  for (Code* at = codes; at < codes + count; ++at) {
    Code predicted = *(at - steps[0]);
    if constexpr (kAxes == 2) predicted += *(at - steps[1]) - *(at - steps[1] - steps[0]);
    *at += predicted;
  }
}

// A vector must not reach the codes that it depends on, so short rows take narrower ones.
template <size_t kAxes, size_t kLanes, class Code>
void add_predictions(const Steps steps, size_t count, Code* codes) {
  if constexpr (kLanes < 4) {
    add_predictions_singly<kAxes>(steps, count, codes);
  } else {
    if (steps[0] < kLanes) return add_predictions<kAxes, kLanes / 2>(steps, count, codes);
    const hn::CappedTag<Code, kLanes> d;
    for (size_t i = 0; i < count; i += kLanes) {
      hn::Store(hn::Add(hn::Load(d, codes + i), prediction<kAxes>(d, codes + i, steps)), d, codes + i);
    }
  }
}

// Undoes the differences along kAxes axes whose strides are above one, and along the rows if `along_rows`.
template <size_t kAxes, class Code>
void integrate(bool along_rows, const Steps& steps, size_t count, Code* codes) {
  if (along_rows) {
    running_sum(hn::GetLane(difference<kAxes>(hn::CappedTag<Code, 1>(), codes - 1, steps)), count, codes);
  }
  if constexpr (kAxes > 0) add_predictions<kAxes, hn::MaxLanes(Tag<Code>())>(steps, count, codes);
}

template <class Code>
void from_planes(const Planes& planes, size_t used, const Strides& strides, size_t count, Code* codes) {
  constexpr std::array kByAxes{&integrate<0, Code>, &integrate<1, Code>, &integrate<2, Code>};
  const bool along_rows = strides.cells[0] == 1;
  const Strides across = along_rows ? strides.only(0b110) : strides;
  join_planes(planes, used, count, codes);
  kByAxes[across.count](along_rows, across.cells, count, codes);
}

template <class Code>
constexpr Lorenzo<Code> kLorenzo{&best_axes<Code>, &to_planes<Code>, &from_planes<Code>};

auto predictors() { return std::tuple(kLorenzo<uint16_t>, kLorenzo<uint32_t>, kLorenzo<uint64_t>); }

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(predictors);

template <class Code>
Lorenzo<Code> lorenzo() {
  return std::get<Lorenzo<Code>>(HWY_DYNAMIC_DISPATCH(predictors)());
}

template Lorenzo<uint16_t> lorenzo();
template Lorenzo<uint32_t> lorenzo();
template Lorenzo<uint64_t> lorenzo();

}  // namespace tp::codec
#endif
