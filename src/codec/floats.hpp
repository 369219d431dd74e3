// What the codec needs to know of float32 and float64.
#pragma once

#include <cfenv>
#include <cmath>
#include <cstdint>
#include <limits>
#include <optional>
#include <type_traits>

namespace tp::codec {

template <class T>
using Bits = std::conditional_t<sizeof(T) == 4, uint32_t, uint64_t>;

template <class T>
constexpr int kMantissaBits = std::numeric_limits<T>::digits - 1;

// Adding this to x, where |x| < 2^(kMantissaBits - 1), rounds x and leaves the integer in the low bits.
template <class T>
constexpr T kRounder = static_cast<T>(Bits<T>{3} << (kMantissaBits<T> - 1));

// The value to compare cells with: NaN, which equals nothing, if there is no fill value.
template <class T>
T fill_as(std::optional<double> fill_value) {
  return fill_value ? static_cast<T>(*fill_value) : std::numeric_limits<T>::quiet_NaN();
}

// Solvers flush denormals, change the rounding and trap on NaN. This suspends all that, and restores it.
class DefaultFloatMode {
 public:
  DefaultFloatMode() {
    std::fegetenv(&saved_);
    std::fesetenv(FE_DFL_ENV);
  }
  ~DefaultFloatMode() { std::fesetenv(&saved_); }
  DefaultFloatMode(const DefaultFloatMode&) = delete;
  DefaultFloatMode& operator=(const DefaultFloatMode&) = delete;

 private:
  std::fenv_t saved_{};
};

}  // namespace tp::codec
