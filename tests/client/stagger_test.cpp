#include "client/stagger.hpp"

#include <gtest/gtest.h>

#include <set>

namespace tp {
namespace {

std::set<Duration> delays_after(Duration queued) {
  std::set<Duration> delays;
  for (uint64_t random = 0; random < 1000; ++random) {
    Stagger stagger;
    stagger.note_queued(queued);
    delays.insert(stagger.take_delay(random));
  }
  return delays;
}

TEST(Stagger, AShortQueueCausesNoDelay) { EXPECT_EQ(delays_after(1400ms), std::set<Duration>{0ms}); }

TEST(Stagger, RanksSpreadOverAPartOfTheirLastWait) {
  const std::set<Duration> delays = delays_after(6s);
  EXPECT_GT(delays.size(), 50);
  EXPECT_EQ(*delays.begin(), 1s);
  EXPECT_EQ(*delays.rbegin(), 4s);
  EXPECT_EQ(*delays_after(1h).rbegin(), 5s);
}

TEST(Stagger, OneLongWaitDelaysOneStep) {
  Stagger stagger;
  stagger.note_queued(20s);
  stagger.note_queued(10ms);
  EXPECT_GT(stagger.take_delay(0), 0ms);
  EXPECT_EQ(stagger.take_delay(0), 0ms);
}

}  // namespace
}  // namespace tp
