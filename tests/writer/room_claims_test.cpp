#include "rank/writer/room_claims.hpp"

#include <gtest/gtest.h>

namespace tp {
namespace {

TEST(RoomClaims, APutThatHasTimedOutKeepsItsPlaceOnlyUntilItsNextSliceIsDue) {
  const std::jthread other([] {});
  const RoomClaims::Thread first = std::this_thread::get_id();
  const RoomClaims::Thread second = other.get_id();
  RoomClaims claims;
  Instant now;
  EXPECT_TRUE(claims.wait(first, now));
  for (int slice = 0; slice < 3; ++slice) {
    claims.wait(first, now += 200ms, RoomClaims::kPlaceKeptFor);
    EXPECT_FALSE(claims.wait(second, now += RoomClaims::kPlaceKeptFor / 2));
    EXPECT_TRUE(claims.wait(first, now));
  }
  claims.wait(first, now, RoomClaims::kPlaceKeptFor);
  EXPECT_TRUE(claims.wait(second, now += RoomClaims::kPlaceKeptFor));
  EXPECT_FALSE(claims.wait(first, now));
}

}  // namespace
}  // namespace tp
