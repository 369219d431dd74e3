#include "common/codec/quantiser.hpp"

#include <bit>

namespace tp::codec {
namespace {

template <class T>
Quantiser<T> mantissa_quantiser(int shift, T fill, const Survey<T>& found) {
  // Bits that no cell uses, as in float32 data held in float64, are free to drop.
  const int unused = std::min(std::countr_zero(found.used_bits), kMantissaBits<T>);
  Quantiser<T> quantiser{.shift = static_cast<uint8_t>(std::max(shift, unused)), .fill = fill};
  // Rounding would move a denormal by too large a share of itself.
  quantiser.least = shift > unused ? std::numeric_limits<T>::min() : 0;
  // The largest value that has only kept bits, so nothing rounds up to Inf.
  const Bits<T> top = std::bit_cast<Bits<T>>(std::numeric_limits<T>::max());
  quantiser.limit = std::bit_cast<T>(top >> quantiser.shift << quantiser.shift);
  const Bits<T> code = std::bit_cast<Bits<T>>(std::abs(found.min)) >> quantiser.shift;
  quantiser.base = found.min < 0 ? ~code : code;
  return quantiser;
}

// Dropping s bits moves a normal value by at most 2^(s - 1 - kMantissaBits) of itself.
template <class T>
int droppable_bits(double relative_error) {
  return std::clamp(std::ilogb(std::min(relative_error, 1.0)) + 1 + kMantissaBits<T>, 0, kMantissaBits<T>);
}

// A step a little under twice the tolerance leaves room for rounding. Where that would take too much room, a
// power of two does better, since it makes the arithmetic exact.
template <class T>
T grid_step(T tolerance, T magnitude) {
  const T rounding = (magnitude * 3 / 2 + tolerance * 4) * std::numeric_limits<T>::epsilon();
  const T exact = std::ldexp(T{2}, std::ilogb(std::nextafter(tolerance, T{0})));
  return std::max(exact, 2 * (tolerance - rounding));
}

template <class T>
Quantiser<T> grid_quantiser(T tolerance, T fill, const Survey<T>& found) {
  const T magnitude = found.largest_magnitude();
  Quantiser<T> grid{.step = grid_step(tolerance, magnitude), .fill = fill, .tolerance = tolerance};
  grid.limit = std::min(std::ldexp(grid.step, kMantissaBits<T> - 1), std::numeric_limits<T>::max());
  if (std::abs(found.nearest_zero()) > grid.limit) return lossless_quantiser(fill, found);

  const auto code_of = [&](T value) {
    return std::bit_cast<Bits<T>>(std::clamp(value, -grid.limit, grid.limit) * (1 / grid.step) + kRounder<T>);
  };
  grid.base = code_of(found.min);
  grid.method = code_of(found.max) - grid.base <= UINT16_MAX ? Method::kNarrowGrid : Method::kWideGrid;
  if (magnitude <= grid.limit && std::isnan(fill)) {
    grid.tests = Tests::kTolerance;
  } else if (!(std::abs(fill) <= 2 * (magnitude + tolerance))) {
    // No valid cell decodes to a fill value this far out, and the limit catches the fill value itself.
    grid.limit = std::min(grid.limit, magnitude);
    grid.tests = Tests::kLimit;
  }
  return grid;
}

}  // namespace

template <class T>
Quantiser<T> lossless_quantiser(T fill, const Survey<T>& found) {
  return mantissa_quantiser(0, fill, found);
}

template <class T>
Quantiser<T> choose_quantiser(const CodecSettings& settings, T fill, const Survey<T>& found) {
  using Limits = std::numeric_limits<T>;
  if (!(settings.error > 0) || found.min == found.max) return lossless_quantiser(fill, found);
  if (settings.pointwise) return mantissa_quantiser(droppable_bits<T>(settings.error), fill, found);

  // The step and its inverse must be normal numbers.
  if (settings.error < Limits::min()) return lossless_quantiser(fill, found);
  T tolerance = static_cast<T>(std::min<double>(settings.error, Limits::max() / 16));
  if (tolerance > settings.error) tolerance = std::nextafter(tolerance, T{0});
  return grid_quantiser(tolerance, fill, found);
}

template Quantiser<float> lossless_quantiser(float, const Survey<float>&);
template Quantiser<double> lossless_quantiser(double, const Survey<double>&);
template Quantiser<float> choose_quantiser(const CodecSettings&, float, const Survey<float>&);
template Quantiser<double> choose_quantiser(const CodecSettings&, double, const Survey<double>&);

}  // namespace tp::codec
