// How a predictor's fixed-point weights are sent. Most are small, and many are zero.
#pragma once

#include <algorithm>

#include "common/codec/bit_stream.hpp"

namespace tp::codec {

// The more cells share the weights, the more bits after the binary point pay.
constexpr int fraction_bits_for(size_t cells) { return std::clamp<int>(std::bit_width(cells) / 2, 5, 10); }

inline void put_weights(std::span<const int32_t> weights, int fraction_bits, BitWriter& bits) {
  const unsigned count_bits = std::bit_width(weights.size());
  while (!weights.empty() && weights.back() == 0) weights = weights.first(weights.size() - 1);
  bits.put(weights.empty() ? 0 : 1, 1);
  if (!weights.empty()) bits.put(weights.size(), count_bits);
  for (const int32_t weight : weights) {
    bits.put(weight == 0 ? 0 : 1, 1);
    if (weight != 0) bits.put_signed(weight, fraction_bits - 2);
  }
}

inline std::vector<int32_t> get_weights(size_t count, int fraction_bits, BitReader& bits) {
  std::vector<int32_t> weights(count);
  const size_t sent = bits.get(1) == 0 ? 0 : std::min<size_t>(bits.get(std::bit_width(count)), count);
  for (size_t k = 0; k < sent; ++k) {
    if (bits.get(1) == 1) weights[k] = bits.get_signed(fraction_bits - 2);
  }
  return weights;
}

}  // namespace tp::codec
