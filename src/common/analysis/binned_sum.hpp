// A sum of doubles that does not depend on the order of its terms. Each term is cut into 32-bit digits at
// fixed binary places, and each place is summed on its own, with no carry. Only the three highest places that
// any term reached are kept, so each term is off by less than 2^-64 of the largest. Good for 2^31 terms.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <compare>
#include <cstdint>
#include <limits>

namespace tp::analysis {

class BinnedSum {
 public:
  BinnedSum() = default;
  explicit BinnedSum(double term);

  void merge(const BinnedSum& other);
  // Not finite if a term was not.
  [[nodiscard]] double value() const;

  auto operator<=>(const BinnedSum&) const = default;

 private:
  static constexpr int kDigitBits = 32;
  static constexpr int kLeastExponent = -1074;  // Place 2 starts at a double's smallest bit.
  static constexpr uint64_t kNotFinite = 100;   // Above the place of any double.

  uint64_t top_ = 0;                // The highest place.
  std::array<uint64_t, 3> sums_{};  // Of places top_, top_ - 1 and top_ - 2, in two's complement.
};

// These are inline, and avoid branches on the sign, because pictures call them for each pixel of each block.
inline BinnedSum::BinnedSum(double term) {
  if (!std::isfinite(term)) {
    top_ = kNotFinite;
    return;
  }
  const auto bits = std::bit_cast<uint64_t>(std::abs(term));
  const uint64_t exponent = bits >> 52;
  const uint64_t mantissa = (bits & ((uint64_t{1} << 52) - 1)) | (exponent == 0 ? 0 : uint64_t{1} << 52);
  // This counts from 64 bits below a double's smallest.
  const uint64_t highest_bit = std::max<uint64_t>(exponent, 1) - 1 + 64 + 52;
  top_ = highest_bit / kDigitBits;
  const uint64_t top_bits = highest_bit % kDigitBits + 1;
  const uint64_t aligned = mantissa << 11;
  const uint64_t rest = aligned << top_bits;
  const uint64_t sign = std::bit_cast<int64_t>(term) >> 63;
  const auto with_sign = [sign](uint64_t digit) { return (digit ^ sign) - sign; };
  sums_ = {with_sign(aligned >> (64 - top_bits)), with_sign(rest >> kDigitBits),
           with_sign(rest & UINT32_MAX)};
}

inline void BinnedSum::merge(const BinnedSum& other) {
  if (top_ == other.top_) {
    sums_ = {sums_[0] + other.sums_[0], sums_[1] + other.sums_[1], sums_[2] + other.sums_[2]};
    return;
  }
  const BinnedSum lower = top_ < other.top_ ? *this : other;
  if (top_ < other.top_) *this = other;
  const uint64_t drop = top_ - lower.top_;
  if (drop == 1) sums_ = {sums_[0], sums_[1] + lower.sums_[0], sums_[2] + lower.sums_[1]};
  if (drop == 2) sums_[2] += lower.sums_[0];
}

inline double BinnedSum::value() const {
  if (top_ >= kNotFinite) return std::numeric_limits<double>::quiet_NaN();
  double total = 0;
  for (const uint64_t sum : sums_) total = total * 0x1p32 + static_cast<double>(static_cast<int64_t>(sum));
  // In two factors, since the whole one may be too small for a double.
  const int exponent = (static_cast<int>(top_) - 4) * kDigitBits + kLeastExponent;
  const auto root = std::bit_cast<double>(static_cast<uint64_t>(1023 + exponent / 2) << 52);
  return total * root * root;
}

}  // namespace tp::analysis
