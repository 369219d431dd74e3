// Interpolation works in float32, in units of a little under twice the bound. Arrays of units are Scratch.
#pragma once

#include "common/codec/quantiser.hpp"

namespace tp::codec {

// A value is units * step + origin, in the chunk's type. It is then held to the range of the chunk's valid
// cells, so that a field that is never negative does not become so.
template <class T>
struct Units {
  T least = 0;
  T most = 0;
  T step = 0;
  T origin = least > 0 ? least : most < 0 ? most : 0;
};

// Empty if rounding would take too much of the tolerance.
template <class T>
std::optional<Units<T>> choose_units(T tolerance, const Survey<T>& found) {
  const T range = found.max - found.min;
  const T rounding =
      (range + 4 * tolerance) * T{0x1p-22} + found.largest_magnitude() * std::numeric_limits<T>::epsilon();
  if (!(rounding < tolerance / 8)) return std::nullopt;
  // Adding zero turns -0 into 0, since a survey may find either.
  return Units<T>{.least = found.min + 0, .most = found.max + 0, .step = 2 * (tolerance - rounding)};
}

template <class T>
void to_units(const Units<T>& units, ByteSpan values, float* cells);

template <class T>
void from_units(const Units<T>& units, const float* cells, std::span<std::byte> values);

// Whether each decoded cell has the bits of its value, or is within the tolerance and not the fill value.
template <class T>
bool keeps_bound(const Quantiser<T>& grid, ByteSpan values, ByteSpan decoded);

}  // namespace tp::codec
