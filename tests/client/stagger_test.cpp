#include "client/stagger.hpp"

#include <gtest/gtest.h>

#include <set>

namespace tp {
namespace {

constexpr uint64_t kLatest = 100;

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
  EXPECT_EQ(*delays.begin(), 0s);
  EXPECT_EQ(*delays.rbegin(), 4s);
  EXPECT_EQ(*delays_after(1h).rbegin(), 5s);
}

TEST(Stagger, OneLongWaitDelaysOneStep) {
  Stagger stagger;
  stagger.note_queued(20s);
  stagger.note_queued(10ms);
  EXPECT_EQ(stagger.take_delay(kLatest), 5s);
  EXPECT_EQ(stagger.take_delay(kLatest), 0ms);
}

TEST(Stagger, AFirstStepIsSpreadOnlyIfTheNewRunsAreVeryLarge) {
  for (const auto& [blocks, delay] : {std::pair(29'999, 0ms), {40'000, 1500ms}, {160'000, 3000ms}}) {
    Stagger stagger;
    stagger.expect(blocks, 2000);
    EXPECT_EQ(stagger.take_delay(kLatest), delay) << blocks;
    stagger.expect(blocks, 199);
    EXPECT_EQ(stagger.take_delay(kLatest), 0ms) << blocks;
  }
}

}  // namespace
}  // namespace tp
