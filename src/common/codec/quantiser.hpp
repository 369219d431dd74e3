// How a chunk's values map to integer codes. This is the only lossy step.
#pragma once

#include "common/codec/codec.hpp"
#include "common/codec/measure.hpp"

namespace tp::codec {

// The numbers are part of the format.
enum class Method : uint8_t {
  kRaw = 0,           // No codes: the values as they are.
  kNarrowGrid = 1,    // The nearest multiple of `step`, in 16-bit codes.
  kWideGrid = 2,      // The same in codes as wide as the values.
  kMantissa = 3,      // The bit pattern, rounded to drop `shift` bits: pointwise bounds, and lossless.
  kUniform = 4,       // No codes: the one bit pattern that every cell has.
  kIntegers = 5,      // The cells of an integer type are their own codes.
  kComponents = 6,    // No codes: a chunk for each component.
  kLattice = 7,       // The codes of another method, in the lattice coding.
  kInterpolated = 8,  // No codes: each cell is predicted from the decoded values around it.
  kWave = 9,          // The codes of another method, in the wave coding.
};

// Which tests the cells on a grid need, given their survey. Each includes those before it.
enum class Tests : uint8_t { kTolerance, kLimit, kAll };

template <class T>
struct Quantiser {
  Method method = Method::kMantissa;
  uint8_t shift = 0;
  T step = 0;
  Bits<T> base = 0;  // Subtracted from every code.

  // What only the encoder needs. A cell that fails one of these tests becomes an escape.
  T fill = 0;       // Neither the cell nor its decoded value may equal it.
  T tolerance = 0;  // On a grid the error is strictly below it.
  T least = 0;      // With kMantissa, no magnitude but zero is below it.
  T limit = 0;      // No magnitude is above it.
  Tests tests = Tests::kAll;
};

template <class T>
Quantiser<T> lossless_quantiser(T fill, const Survey<T>& found);

template <class T>
Quantiser<T> choose_quantiser(const CodecSettings& settings, T fill, const Survey<T>& found);

}  // namespace tp::codec
