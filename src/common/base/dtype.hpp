// The type of a cell: one number, or several components of one type that lie next to each other.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "common/base/result.hpp"

namespace tp {

// The low four bits are the type of a number, the next four say what the numbers stand for, and the high byte
// is the number of components less one. So whatever only cuts, moves or compresses cells needs to know
// nothing of components, booleans or complex values. The numbers are part of the stored format.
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
  kBool = 0x13,        // A uint8 that is 0 or 1.
  kComplex64 = 0x120,  // Two components: the real part, and the imaginary.
  kComplex128 = 0x121,
};

constexpr size_t kMaxComponents = 64;

constexpr Dtype scalar_of(Dtype dtype) { return static_cast<Dtype>(static_cast<uint16_t>(dtype) & 0xFU); }
constexpr size_t components_of(Dtype dtype) { return (static_cast<size_t>(dtype) >> 8U) + 1; }
// So many plain numbers. `components` is from 1 to kMaxComponents.
constexpr Dtype with_components(Dtype dtype, size_t components) {
  return static_cast<Dtype>(static_cast<size_t>(scalar_of(dtype)) | (components - 1) << 8U);
}

// The types that users name. A type's position here is its number in the C interface.
constexpr std::array kPublicTypes{Dtype::kFloat32,   Dtype::kFloat64, Dtype::kInt8,  Dtype::kUint8,
                                  Dtype::kInt16,     Dtype::kUint16,  Dtype::kInt32, Dtype::kUint32,
                                  Dtype::kInt64,     Dtype::kUint64,  Dtype::kBool,  Dtype::kComplex64,
                                  Dtype::kComplex128};

constexpr size_t public_code(Dtype dtype) {
  const auto low_byte = [](Dtype each) { return static_cast<uint8_t>(each); };
  return std::ranges::find(kPublicTypes, low_byte(dtype), low_byte) - kPublicTypes.begin();
}

constexpr bool is_bool(Dtype dtype) { return (static_cast<uint16_t>(dtype) & 0x10U) != 0; }
constexpr bool is_complex(Dtype dtype) { return (static_cast<uint16_t>(dtype) & 0x20U) != 0; }

// A cell's components as users count them, to whom a complex value is one.
constexpr size_t values_in(Dtype dtype) { return components_of(dtype) / (is_complex(dtype) ? 2 : 1); }
// So many values of the same kind. They must make 1 to kMaxComponents components.
constexpr Dtype with_values(Dtype dtype, size_t values) {
  const size_t components = values * (is_complex(dtype) ? 2 : 1);
  return static_cast<Dtype>(static_cast<uint8_t>(dtype) | (components - 1) << 8U);
}

// The calls below require this of a type that came from outside.
constexpr bool is_known(Dtype dtype) {
  return public_code(dtype) < kPublicTypes.size() && components_of(dtype) <= kMaxComponents &&
         (!is_complex(dtype) || components_of(dtype) % 2 == 0);
}

// Booleans count.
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
    default:
      broken_invariant("the type is known");
  }
}

// Of a whole cell.
constexpr size_t size_of(Dtype dtype) {
  return components_of(dtype) * with_scalar(dtype, [](auto zero) { return sizeof zero; });
}

// Of the values' type, as NumPy spells it.
constexpr const char* name_of(Dtype dtype) {
  constexpr std::array kNames{"float32", "float64", "int8",   "uint8", "int16",     "uint16",    "int32",
                              "uint32",  "int64",   "uint64", "bool",  "complex64", "complex128"};
  return kNames.at(public_code(dtype));
}

}  // namespace tp
