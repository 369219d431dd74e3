#include "helper/newcomers.hpp"

#include <gtest/gtest.h>

namespace tp {
namespace {

TEST(Newcomers, ARunIsNewForAMinuteUnlessTheFirstCopyHadIt) {
  constexpr Instant kStart = Instant() + 1h;
  Newcomers newcomers;
  newcomers.note(kStart, 10);
  newcomers.note(kStart + 5s, 20);
  newcomers.note(kStart + 50s, 30);
  EXPECT_EQ(newcomers.last_old(kStart + 50s), 10);
  EXPECT_EQ(newcomers.last_old(kStart + 66s), 20);
  EXPECT_EQ(newcomers.last_old(kStart + 1h), 30);
}

}  // namespace
}  // namespace tp
