// The type of a cell: one number, or several components of one type that lie next to each other.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/result.hpp"

namespace tp {

// The low byte is one of these, and the high byte is the number of components less one. So whatever only cuts
// or moves cells needs to know nothing of components. The numbers are part of the stored format.
enum class Dtype : uint16_t {
  kFloat32 = 0,
  kFloat64 = 1,
  kInt8 = 2,
  kUint8 = 3,
  kInt16 = 4,
  kUint16 = 5,
  kInt32 = 6,
  kUint32 = 7,
  kInt64 = 8,
  kUint64 = 9,
};

constexpr size_t kMaxComponents = 64;

constexpr Dtype scalar_of(Dtype dtype) { return static_cast<Dtype>(static_cast<uint16_t>(dtype) & 0xFFU); }
constexpr size_t components_of(Dtype dtype) { return (static_cast<size_t>(dtype) >> 8U) + 1; }
// `components` is from 1 to kMaxComponents.
constexpr Dtype with_components(Dtype dtype, size_t components) {
  return static_cast<Dtype>(static_cast<size_t>(scalar_of(dtype)) | (components - 1) << 8U);
}

// The calls below require this of a type that came from outside.
constexpr bool is_known(Dtype dtype) {
  return scalar_of(dtype) <= Dtype::kUint64 && components_of(dtype) <= kMaxComponents;
}

constexpr bool is_integer(Dtype dtype) { return scalar_of(dtype) > Dtype::kFloat64; }

// Calls `visit` with a zero of the components' type.
template <class Visit>
constexpr auto with_scalar(Dtype dtype, Visit visit) {
  switch (scalar_of(dtype)) {
    case Dtype::kFloat32:
      return visit(float{});
    case Dtype::kFloat64:
      return visit(double{});
    case Dtype::kInt8:
      return visit(int8_t{});
    case Dtype::kUint8:
      return visit(uint8_t{});
    case Dtype::kInt16:
      return visit(int16_t{});
    case Dtype::kUint16:
      return visit(uint16_t{});
    case Dtype::kInt32:
      return visit(int32_t{});
    case Dtype::kUint32:
      return visit(uint32_t{});
    case Dtype::kInt64:
      return visit(int64_t{});
    case Dtype::kUint64:
      return visit(uint64_t{});
  }
  broken_invariant("the type is known");
}

// Of a whole cell.
constexpr size_t size_of(Dtype dtype) {
  return components_of(dtype) * with_scalar(dtype, [](auto zero) { return sizeof zero; });
}

// Of the components' type, as NumPy spells it.
constexpr const char* name_of(Dtype dtype) {
  constexpr std::array kNames{"float32", "float64", "int8",   "uint8", "int16",
                              "uint16",  "int32",   "uint32", "int64", "uint64"};
  return kNames.at(static_cast<size_t>(scalar_of(dtype)));
}

}  // namespace tp
