// Comparisons of real numbers that rounding cannot sway.
//
// Rounding is monotonic, so two rounded values that differ are ordered as the true ones are. Only a tie needs
// the parts that rounding dropped.
#pragma once

#include <cmath>

namespace tp::verify {

// The true value is high + low.
struct Exact {
  double high = 0;
  double low = 0;
};

// |a - b|, by Knuth's two-sum.
inline Exact distance(double a, double b) {
  const double high = a - b;
  const double from_b = high - a;
  const double low = (a - (high - from_b)) + (-b - from_b);
  return high < 0 ? Exact{-high, -low} : Exact{high, low};
}

// |decoded - original| <= error * scale. False if `decoded` is not finite.
inline bool within(double decoded, double original, double error, double scale = 1) {
  const double limit = error * scale;
  const double rounded = std::abs(decoded - original);
  if (rounded < limit) return true;
  return rounded == limit && distance(decoded, original).low <= std::fma(error, scale, -limit);
}

// used <= fraction * (max - min).
inline bool within_share_of_range(double used, double fraction, double min, double max) {
  const Exact range = distance(max, min);
  return std::fma(fraction, range.low, std::fma(fraction, range.high, -used)) >= 0;
}

}  // namespace tp::verify
