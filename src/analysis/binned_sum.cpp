#include "analysis/binned_sum.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

namespace tp::analysis {
namespace {

constexpr int kDigitBits = 32;
constexpr int kLeastExponent = -1074;  // Place 2 starts at a double's smallest bit.
constexpr uint64_t kNotFinite = 100;   // Above the place of any double.

}  // namespace

BinnedSum::BinnedSum(double term) {
  if (!std::isfinite(term)) {
    top_ = kNotFinite;
    return;
  }
  const auto bits = std::bit_cast<uint64_t>(std::abs(term));
  const uint64_t exponent = bits >> 52;
  const uint64_t mantissa = (bits & ((uint64_t{1} << 52) - 1)) | (exponent == 0 ? 0 : uint64_t{1} << 52);
  // Both count from 64 bits below a double's smallest.
  const uint64_t lowest_bit = std::max<uint64_t>(exponent, 1) - 1 + 64;
  const uint64_t highest_bit = lowest_bit + 52;
  top_ = highest_bit / kDigitBits;
  const __uint128_t digits = __uint128_t{mantissa} << (lowest_bit - (top_ - 2) * kDigitBits);
  for (size_t place = 0; place < sums_.size(); ++place) {
    const uint64_t digit = static_cast<uint32_t>(digits >> ((2 - place) * kDigitBits));
    sums_[place] = term < 0 ? -digit : digit;
  }
}

void BinnedSum::merge(const BinnedSum& other) {
  const BinnedSum lower = top_ < other.top_ ? *this : other;
  if (top_ < other.top_) *this = other;
  const uint64_t drop = top_ - lower.top_;
  for (uint64_t place = drop; place < sums_.size(); ++place) sums_[place] += lower.sums_[place - drop];
}

double BinnedSum::value() const {
  if (top_ >= kNotFinite) return std::numeric_limits<double>::quiet_NaN();
  __uint128_t total = 0;
  for (const uint64_t sum : sums_) total = (total << kDigitBits) + static_cast<int64_t>(sum);
  const int exponent = (static_cast<int>(top_) - 4) * kDigitBits + kLeastExponent;
  return std::ldexp(static_cast<double>(static_cast<__int128_t>(total)), exponent);
}

}  // namespace tp::analysis
