// Doubles that are stored as floats. The writer rounds them, so nothing after it sees a double. The rounding
// and the codec share the field's bound.
#pragma once

#include "common/format/declaration.hpp"

namespace tp {

// The most that narrow() moves a value, as a share of its magnitude. Below float32's normal numbers it is
// that share of the smallest of them.
constexpr double kNarrowingError = 0x1.0001p-23;

// The type in which writers hand the field over.
Dtype given_type(const FieldSpec& field);

// Makes a field of float64 or complex128 one that is stored in single precision. kInvalid for any other.
Result<> store_as_float32(FieldSpec& field);

// kInvalid if the field is narrowed, and its type or bound does not allow that.
Result<> check_narrowing(const FieldSpec& field);

// The bound for each of a value's components. The error of a complex value is its distance in the plane.
double component_error(const FieldSpec& field);

// The reverse: how far from what was given a value may be, if the codec was allowed this error. It is a share
// of the magnitude under a pointwise bound, and for a narrowed field without a bound.
double value_error(const FieldSpec& field, double codec_error);

// Fills `floats`, which is half as long. kInvalid names a value that float32 cannot hold within the bound.
Result<> narrow(const FieldSpec& field, ByteSpan doubles, std::span<std::byte> floats);

}  // namespace tp
