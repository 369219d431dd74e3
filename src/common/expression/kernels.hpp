// Operations on short runs of numbers, with the widest vectors that the processor has. Each may read and
// write up to kOverrun numbers past the end of a run.
#pragma once

#include "common/expression/formula.hpp"

namespace tp::expression {

constexpr size_t kOverrun = 8;

// Floats or doubles.
struct Numbers {
  const void* first = nullptr;
  bool are_single = false;

  [[nodiscard]] Numbers from(ptrdiff_t offset) const {
    return {static_cast<const std::byte*>(first) + offset * (are_single ? 4 : 8), are_single};
  }
};

// Asks for so many bytes, `ahead` after `place`, to be brought into the cache. They need not exist. A frame
// is larger than the cache, and its rows are too short for the processor to foresee the next.
inline void prefetch(const void* place, size_t ahead, size_t bytes) {
  constexpr size_t kLineBytes = 64;
  for (size_t at = ahead; at < ahead + bytes; at += kLineBytes)  // NOLINTNEXTLINE(performance-no-int-to-ptr)
    __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(place) + at), 0, 2);
}

void widen(Numbers numbers, double* out, size_t count);
// For kNegate and those after it. `out` may be an argument.
void operate(Op op, const std::array<const double*, 3>& arguments, double* out, size_t count);
// (high - low) / distance
void divided_difference(Numbers low, Numbers high, double distance, double* out, size_t count);
// The weighted sum of each number and those `stride` before and after it. The three weights are the same for
// all, or else lists.
void weighted_sum(Numbers middle, ptrdiff_t stride, const std::array<const double*, 3>& weights,
                  bool are_lists, double* out, size_t count);

}  // namespace tp::expression
