#include <gtest/gtest.h>

#include "common/codec/floats.hpp"

namespace tp::codec {
namespace {

template <class T>
void raise_flags() {
  volatile T zero = 0;
  volatile T quotient = 0 / zero;
  EXPECT_TRUE(std::isnan(quotient));
}

TEST(DefaultFloatMode, HidesTheCallersModeAndRestoresItWithItsFlags) {
  for (const int rounding : {FE_UPWARD, FE_TONEAREST}) {
    for (const auto work : {raise_flags<double>, raise_flags<long double>}) {
      std::fesetenv(FE_DFL_ENV);
      std::fesetround(rounding);
      std::feraiseexcept(FE_DIVBYZERO | FE_INEXACT);
      {
        const DefaultFloatMode mode;
        EXPECT_EQ(std::fegetround(), FE_TONEAREST);
        work();
      }
      EXPECT_EQ(std::fetestexcept(FE_ALL_EXCEPT), FE_DIVBYZERO | FE_INEXACT);
      EXPECT_EQ(std::fegetround(), rounding);
    }
  }
}

}  // namespace
}  // namespace tp::codec
