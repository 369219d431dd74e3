#include "common/expression/kernels.hpp"

#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/expression/kernels.cpp"
#include <hwy/foreach_target.h>  // Before highway.h: it includes this file once for each instruction set.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tp::expression::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Tag = hn::CappedTag<double, kOverrun>;
using SingleTag = hn::Rebind<float, Tag>;
using Vector = hn::Vec<Tag>;

HWY_INLINE Vector load(const double* first) { return hn::LoadU(Tag(), first); }
HWY_INLINE Vector load(const float* first) { return hn::PromoteTo(Tag(), hn::LoadU(SingleTag(), first)); }
HWY_INLINE Vector truth(hn::Mask<Tag> holds) { return hn::IfThenElseZero(holds, hn::Set(Tag(), 1.0)); }
HWY_INLINE hn::Mask<Tag> is_zero(Vector numbers) { return hn::Eq(numbers, hn::Zero(Tag())); }

template <Op kOp>
HWY_INLINE Vector result_of(Vector a, Vector b, Vector c) {
  if constexpr (kOp == Op::kNegate) return hn::Neg(a);
  if constexpr (kOp == Op::kAbs) return hn::Abs(a);
  if constexpr (kOp == Op::kSqrt) return hn::Sqrt(a);
  if constexpr (kOp == Op::kNot) return truth(is_zero(a));
  if constexpr (kOp == Op::kAdd) return hn::Add(a, b);
  if constexpr (kOp == Op::kSubtract) return hn::Sub(a, b);
  if constexpr (kOp == Op::kMultiply) return hn::Mul(a, b);
  if constexpr (kOp == Op::kDivide) return hn::Div(a, b);
  if constexpr (kOp == Op::kLess) return truth(hn::Lt(a, b));
  if constexpr (kOp == Op::kLessOrEqual) return truth(hn::Le(a, b));
  if constexpr (kOp == Op::kEqual) return truth(hn::Eq(a, b));
  if constexpr (kOp == Op::kAnd) return truth(hn::Not(hn::Or(is_zero(a), is_zero(b))));
  if constexpr (kOp == Op::kOr) return truth(hn::Not(hn::And(is_zero(a), is_zero(b))));
  if constexpr (kOp == Op::kMinimum) return hn::IfThenElse(hn::Or(hn::Lt(a, b), hn::IsNaN(a)), a, b);
  if constexpr (kOp == Op::kMaximum) return hn::IfThenElse(hn::Or(hn::Gt(a, b), hn::IsNaN(a)), a, b);
  return hn::IfThenElse(is_zero(a), c, b);
}

template <Op kOp>
void operate_from(Op op, const double* a, const double* b, const double* c, double* out, size_t count) {
  if (op == kOp) {
    for (size_t at = 0; at < count; at += hn::Lanes(Tag()))
      hn::StoreU(result_of<kOp>(load(a + at), load(b + at), load(c + at)), Tag(), out + at);
  } else if constexpr (kOp != Op::kWhere) {
    operate_from<static_cast<Op>(static_cast<int>(kOp) + 1)>(op, a, b, c, out, count);
  }
}

void operate_on(Op op, const std::array<const double*, 3>& arguments, double* out, size_t count) {
  operate_from<Op::kNegate>(op, arguments[0], arguments[1], arguments[2], out, count);
}

void widen_floats(const float* numbers, double* out, size_t count) {
  for (size_t at = 0; at < count; at += hn::Lanes(Tag())) hn::StoreU(load(numbers + at), Tag(), out + at);
}

// A division takes eight times as long as this. The correction gives its very bits, but for rare cases, so
// that comparisons come out as NumPy's do.
template <class T>
HWY_INLINE void divide(const T* low, const T* high, double distance, double* out, size_t count) {
  const Vector divisor = hn::Set(Tag(), distance);
  const Vector reciprocal = hn::Set(Tag(), 1 / distance);
  if (HWY_NATIVE_FMA == 0 || !std::isnormal(1 / distance)) {
    for (size_t at = 0; at < count; at += hn::Lanes(Tag()))
      hn::StoreU(hn::Div(hn::Sub(load(high + at), load(low + at)), divisor), Tag(), out + at);
    return;
  }
  for (size_t at = 0; at < count; at += hn::Lanes(Tag())) {
    const Vector rise = hn::Sub(load(high + at), load(low + at));
    const Vector rough = hn::Mul(rise, reciprocal);
    const Vector fine = hn::NegMulAdd(hn::MulSub(rough, divisor, rise), reciprocal, rough);
    hn::StoreU(hn::IfThenElse(hn::Eq(fine, fine), fine, rough), Tag(), out + at);  // Infinities give NaN.
  }
}

void divide_any(Numbers low, Numbers high, double distance, double* out, size_t count) {
  if (low.are_single)
    return divide(static_cast<const float*>(low.first), static_cast<const float*>(high.first), distance, out,
                  count);
  divide(static_cast<const double*>(low.first), static_cast<const double*>(high.first), distance, out, count);
}

template <class T>
HWY_INLINE void weigh(const T* middle, ptrdiff_t stride, std::array<const double*, 3> weights, bool are_lists,
                      double* out, size_t count) {
  for (size_t at = 0; at < count; at += hn::Lanes(Tag())) {
    const Vector a = are_lists ? load(weights[0] + at) : hn::Set(Tag(), *weights[0]);
    const Vector b = are_lists ? load(weights[1] + at) : hn::Set(Tag(), *weights[1]);
    const Vector c = are_lists ? load(weights[2] + at) : hn::Set(Tag(), *weights[2]);
    const Vector two = hn::Add(hn::Mul(a, load(middle + at - stride)), hn::Mul(b, load(middle + at)));
    hn::StoreU(hn::Add(two, hn::Mul(c, load(middle + at + stride))), Tag(), out + at);
  }
}

void weigh_any(Numbers middle, ptrdiff_t stride, const std::array<const double*, 3>& weights, bool are_lists,
               double* out, size_t count) {
  if (middle.are_single)
    return weigh(static_cast<const float*>(middle.first), stride, weights, are_lists, out, count);
  weigh(static_cast<const double*>(middle.first), stride, weights, are_lists, out, count);
}

}  // namespace tp::expression::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::expression {

HWY_EXPORT(operate_on);
HWY_EXPORT(widen_floats);
HWY_EXPORT(divide_any);
HWY_EXPORT(weigh_any);

void widen(Numbers numbers, double* out, size_t count) {
  if (numbers.are_single)
    return HWY_DYNAMIC_DISPATCH(widen_floats)(static_cast<const float*>(numbers.first), out, count);
  std::copy_n(static_cast<const double*>(numbers.first), count, out);
}

void operate(Op op, const std::array<const double*, 3>& arguments, double* out, size_t count) {
  HWY_DYNAMIC_DISPATCH(operate_on)(op, arguments, out, count);
}

void divided_difference(Numbers low, Numbers high, double distance, double* out, size_t count) {
  HWY_DYNAMIC_DISPATCH(divide_any)(low, high, distance, out, count);
}

void weighted_sum(Numbers middle, ptrdiff_t stride, const std::array<const double*, 3>& weights,
                  bool are_lists, double* out, size_t count) {
  HWY_DYNAMIC_DISPATCH(weigh_any)(middle, stride, weights, are_lists, out, count);
}

}  // namespace tp::expression
#endif
