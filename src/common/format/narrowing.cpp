#include "common/format/narrowing.hpp"

#include <cfloat>

#include "common/codec/cells.hpp"
#include "common/codec/floats.hpp"
#include "common/format/missing_value.hpp"

namespace tp {
namespace {

double share_of_component(const FieldSpec& field) {
  constexpr double kUnderRootOfHalf = 0.7071067;
  return is_complex(field.dtype) && field.bound != BoundKind::kPointwise ? kUnderRootOfHalf : 1;
}

class Narrower {
 public:
  explicit Narrower(const FieldSpec& field) : field_(field) {
    if (field.bound == BoundKind::kAbsolute) absolute_ = component_error(field);
    if (field.bound == BoundKind::kPointwise) {
      absolute_ = 0;
      relative_ = std::min(field.error, kNarrowingError);
    }
    std::ranges::copy(marks_of(field), marks_.begin());
  }

  // Not inlined, so that no arithmetic moves out from under the caller's DefaultFloatMode.
  [[gnu::noinline]] Result<> run(const std::byte* doubles, std::byte* floats, size_t count) const {
    size_t odd = 0;
    for (size_t at = 0; at < count; ++at) {
      const auto value = codec::load<double>(doubles + at * sizeof(double));
      const auto rounded = static_cast<float>(value);
      codec::store(floats + at * sizeof(float), rounded);
      odd += static_cast<size_t>(is_too_far(value, rounded)) + static_cast<size_t>(is_mark(rounded));
    }
    return odd == 0 ? Result<>() : settle(doubles, floats, count);
  }

 private:
  // False for NaN and Inf, which stay what they are.
  [[nodiscard]] bool is_too_far(double value, float rounded) const {
    return std::abs(value - rounded) > absolute_ + relative_ * std::abs(value);
  }
  [[nodiscard]] bool is_mark(float rounded) const { return rounded == marks_[0] || rounded == marks_[1]; }

  // A value that only rounds to a mark is data, and goes to the float beside it.
  Result<> settle(const std::byte* doubles, std::byte* floats, size_t count) const {
    FieldSpec wide = field_;
    wide.dtype = given_type(field_);
    const std::vector<double> marks = marks_of(wide);
    const std::optional<Buffer> replaced = MarkTwins(wide).replaced_in({doubles, count * sizeof(double)});
    if (replaced) doubles = replaced->span().data();
    for (size_t at = 0; at < count; ++at) {
      const auto value = codec::load<double>(doubles + at * sizeof(double));
      if (std::ranges::count(marks, value) > 0) continue;
      auto rounded = static_cast<float>(value);
      if (is_mark(rounded)) rounded = std::nextafter(rounded, value > rounded ? INFINITY : -INFINITY);
      if (is_too_far(value, rounded)) {
        return fail(Code::kInvalid,
                    "field '{}' has the value {}, which float32 cannot hold{}: leave out as_float32",
                    field_.name, value, std::isinf(rounded) ? "" : " within the error bound");
      }
      codec::store(floats + at * sizeof(float), rounded);
    }
    return {};
  }

  const FieldSpec& field_;
  double absolute_ = FLT_MAX * kNarrowingError;  // With no bound, only an overflow is too far.
  double relative_ = 0;
  std::array<float, 2> marks_{NAN, NAN};
};

}  // namespace

Dtype given_type(const FieldSpec& field) {
  if (!field.narrowed) return field.dtype;
  return with_values(is_complex(field.dtype) ? Dtype::kComplex128 : Dtype::kFloat64, values_in(field.dtype));
}

Result<> store_as_float32(FieldSpec& field) {
  if (scalar_of(field.dtype) != Dtype::kFloat64) {
    return fail(Code::kInvalid, "as_float32 is for float64 and complex128, but it is {}",
                name_of(field.dtype));
  }
  field.dtype =
      with_values(is_complex(field.dtype) ? Dtype::kComplex64 : Dtype::kFloat32, values_in(field.dtype));
  field.narrowed = true;
  return {};
}

Result<> check_narrowing(const FieldSpec& field) {
  if (!field.narrowed) return {};
  if (scalar_of(field.dtype) != Dtype::kFloat32) return fail(Code::kInvalid, "it is not stored as float32");
  if (field.bound != BoundKind::kRangeRelative || field.error == 0) return {};
  return fail(
      Code::kInvalid,
      "as_float32 cannot go with rel_error, since no writer knows whether the step's range allows for "
      "the rounding: use abs_error or pointwise_error");
}

double component_error(const FieldSpec& field) { return field.error * share_of_component(field); }

double value_error(const FieldSpec& field, double codec_error) {
  if (field.narrowed) return field.bound == BoundKind::kLossless ? kNarrowingError : field.error;
  if (field.bound == BoundKind::kAbsolute && codec_error == component_error(field)) return field.error;
  return codec_error / share_of_component(field);
}

Result<> narrow(const FieldSpec& field, ByteSpan doubles, std::span<std::byte> floats) {
  invariant(doubles.size() == 2 * floats.size(), "a float is half a double");
  const codec::DefaultFloatMode float_mode;
  return Narrower(field).run(doubles.data(), floats.data(), floats.size() / sizeof(float));
}

}  // namespace tp
