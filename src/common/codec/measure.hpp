// The passes that take statistics. `fill` is from fill_as(); the caller holds a DefaultFloatMode.
#pragma once

#include "common/codec/floats.hpp"
#include "common/codec/stats.hpp"

namespace tp::codec {

// What must be known of the valid cells before they can be binned or quantised.
template <class T>
struct Survey {
  size_t valid = 0;
  T min = 0;
  T max = 0;
  Bits<T> used_bits = 0;  // The OR of their bit patterns.

  void add(const Survey& other) {
    *this = {valid + other.valid, std::min(min, other.min), std::max(max, other.max),
             used_bits | other.used_bits};
  }
  [[nodiscard]] T largest_magnitude() const { return std::max(-min, max); }
  [[nodiscard]] T nearest_zero() const { return std::clamp(T{0}, min, max); }
};

// Takes any number of cells.
template <class T>
Survey<T> survey(ByteSpan values, T fill);

template <class T>
Stats measure(ByteSpan values, T fill, const Survey<T>& found);

}  // namespace tp::codec
