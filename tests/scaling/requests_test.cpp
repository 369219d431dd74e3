#include "operator/scaling/requests.hpp"

#include <gtest/gtest.h>

namespace tp::scaling {
namespace {

// The seconds until the next request.
int gap(Requests& requests, int size, int active) {
  int waited = 0;
  while (waited < 3600 && !requests.due(size, active, std::chrono::seconds(waited))) ++waited;
  return waited;
}

TEST(Requests, AreRepeatedEverMoreRarelyUntilThePoolMoves) {
  Requests requests(30s);
  EXPECT_EQ(gap(requests, 3, 3), 3600);
  for (const int expected : {0, 30, 60, 120, 240, 480, 480}) EXPECT_EQ(gap(requests, 10, 3), expected);
  EXPECT_EQ(gap(requests, 12, 3), 0);
  EXPECT_EQ(gap(requests, 12, 4), 30);
  EXPECT_EQ(gap(requests, 12, 12), 3600);
}

}  // namespace
}  // namespace tp::scaling
