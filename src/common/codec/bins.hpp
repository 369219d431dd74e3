// Which histogram bin a value falls in.
#pragma once

#include <cmath>
#include <cstdint>

#include "common/codec/stats.hpp"

namespace tp::codec {

// floor(value / 2^exponent), which must fit.
inline int64_t bin_of(double value, int exponent) {
  const auto bin = static_cast<int64_t>(std::floor(std::ldexp(value, -exponent)));
  return value < 0 ? std::min<int64_t>(bin, -1) : bin;  // The quotient may have underflowed to zero.
}

// The empty histogram of `range` with the narrowest bins that are at least 2^least_exponent wide.
inline Histogram histogram_over(ValueRange range, int least_exponent) {
  int exponent = least_exponent;
  const double half_span = range.max / 2 - range.min / 2;
  if (half_span > 0) exponent = std::max(exponent, std::ilogb(half_span) - std::ilogb(kMaxHistogramBins));
  const auto bins = [&] {
    return static_cast<size_t>(bin_of(range.max, exponent) - bin_of(range.min, exponent) + 1);
  };
  while (bins() > kMaxHistogramBins) ++exponent;
  return {exponent, bin_of(range.min, exponent), std::vector<uint64_t>(bins())};
}

}  // namespace tp::codec
