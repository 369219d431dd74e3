// A sum of doubles that does not depend on the order of its terms. Each term is cut into 32-bit digits at
// fixed binary places, and each place is summed on its own, with no carry. Only the three highest places that
// any term reached are kept, so each term is off by less than 2^-64 of the largest. Good for 2^31 terms.
#pragma once

#include <array>
#include <compare>
#include <cstdint>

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
  uint64_t top_ = 0;                // The highest place.
  std::array<uint64_t, 3> sums_{};  // Of places top_, top_ - 1 and top_ - 2, in two's complement.
};

}  // namespace tp::analysis
