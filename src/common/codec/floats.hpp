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
#if defined(__x86_64__) && defined(__GLIBC__)
// Storing and loading the x87 unit's state costs as much as coding a small array, so only what differs is
// set.
class DefaultFloatMode {
 public:
  DefaultFloatMode() {
    if (saved_.x87_control != kDefaultX87Control || (saved_.sse & ~kSseFlags) != kDefaultSse)
      std::fesetenv(FE_DFL_ENV);
  }
  ~DefaultFloatMode() {
    const State now = state();
    if (now.x87_control != saved_.x87_control || now.x87_flags != saved_.x87_flags) {
      std::fenv_t whole;
      std::fegetenv(&whole);
      whole.__control_word = saved_.x87_control;
      whole.__status_word = saved_.x87_flags;
      whole.__mxcsr = saved_.sse;
      std::fesetenv(&whole);
    } else if (now.sse != saved_.sse) {
      asm volatile("ldmxcsr %0" : : "m"(saved_.sse) : "memory");
    }
  }
  DefaultFloatMode(const DefaultFloatMode&) = delete;
  DefaultFloatMode& operator=(const DefaultFloatMode&) = delete;

 private:
  static constexpr uint16_t kDefaultX87Control = 0x37F;
  static constexpr uint16_t kX87Flags = 0x3F;
  static constexpr uint32_t kDefaultSse = 0x1F80;
  static constexpr uint32_t kSseFlags = 0x3F;
  struct State {
    uint16_t x87_control = 0;
    uint16_t x87_flags = 0;
    uint32_t sse = 0;
  };

  static State state() {
    State read;
    asm volatile("fnstcw %0; fnstsw %1; stmxcsr %2"
                 : "=m"(read.x87_control), "=m"(read.x87_flags), "=m"(read.sse)
                 :
                 : "memory");
    read.x87_flags &= kX87Flags;
    return read;
  }

  const State saved_ = state();
};
#else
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
#endif

}  // namespace tp::codec
