#include "client/stagger.hpp"

#include <gtest/gtest.h>

#include <set>
#include <tuple>

namespace tp {
namespace {

constexpr uint64_t kLatest = 1000;

TEST(Stagger, AShortQueueCausesNoDelay) {
  Stagger stagger;
  stagger.note_queued(290ms);
  EXPECT_EQ(stagger.take_delay(kLatest), 0ms);
}

TEST(Stagger, ARankCallsALittleBeforeItsLastTurn) {
  Stagger stagger;
  stagger.note_queued(4s);
  stagger.note_queued(3s);  // Another block, beside that one.
  EXPECT_EQ(stagger.take_delay(0), 3400ms);
  stagger.note_queued(600ms);
  EXPECT_EQ(stagger.take_delay(0), 3400ms);
}

TEST(Stagger, ARankThatSendsWithoutAPauseIsNotPutOff) {
  Stagger stagger;
  stagger.note_queued(4s);
  EXPECT_EQ(stagger.take_delay(kLatest, 10ms), 10ms);
}

TEST(Stagger, TheDelayEndsWithinFourStepsOfTheQueues) {
  Stagger stagger;
  stagger.note_queued(5s);
  std::vector<int64_t> delays_ms(6);
  for (int64_t& delay : delays_ms) delay = to_ms(stagger.take_delay(kLatest));
  EXPECT_EQ(delays_ms, (std::vector<int64_t>{4250, 3613, 2168, 759, 76, 0}));
}

TEST(Stagger, RanksWithLateTurnsSpreadOverTheLongestDelay) {
  for (const auto& [need, most] : {std::pair(0s, 5s), {2s, 5s}, {5s, 10s}, {30s, 15s}}) {
    std::set<Duration> delays;
    for (uint64_t random = 0; random <= kLatest; ++random) {
      Stagger stagger;
      stagger.note_burst(need, 100);
      stagger.note_queued(1h);
      delays.insert(stagger.take_delay(random));
    }
    EXPECT_GT(delays.size(), 500);
    EXPECT_EQ(*delays.begin(), 0s);
    EXPECT_EQ(*delays.rbegin(), most) << to_ms(need);
  }
}

TEST(Stagger, ABurstStaysSpreadOverTheLinksNeedThoughNoQueueForms) {
  Stagger stagger;
  stagger.expect(80'000, 2000, 4);
  for (int step = 0; step < 10; ++step) {
    EXPECT_EQ(stagger.take_delay(kLatest), 8s);
    EXPECT_EQ(stagger.take_delay(kLatest / 4), 2s);
    stagger.note_burst(8s, std::nullopt);  // From a helper that is new to the run.
  }
  stagger.note_burst(12s, std::nullopt);
  EXPECT_EQ(stagger.take_delay(kLatest), 12s);
}

TEST(Stagger, OnlyTheAlignedPartOfTheCrowdCounts) {
  for (const auto& [percent, delay] : {std::pair(100, 8s), {50, 4s}, {12, 0s}}) {
    Stagger stagger;
    stagger.note_burst(8s, percent);
    EXPECT_EQ(stagger.take_delay(kLatest), delay) << percent;
  }
}

TEST(Stagger, ATurnBeyondTheLinksNeedIsKept) {
  Stagger stagger;
  stagger.note_burst(8s, 100);
  stagger.note_queued(10s);
  EXPECT_EQ(stagger.take_delay(0), 8500ms);
}

TEST(Stagger, AFirstStepIsSpreadOnlyIfTheNewRunsAreVeryLarge) {
  for (const auto& [blocks, machines, delay] : {std::tuple(29'999, 1, 0ms),
                                                {9'999, 4, 0ms},
                                                {10'000, 4, 1000ms},
                                                {40'000, 1, 1500ms},
                                                {160'000, 64, 3000ms},
                                                {80'000, 4, 8000ms}}) {
    Stagger large;
    large.expect(blocks, 2000, machines);
    EXPECT_EQ(large.take_delay(kLatest), delay) << blocks;
    Stagger small;
    small.expect(blocks, 199, machines);
    EXPECT_EQ(small.take_delay(kLatest), 0ms) << blocks;
  }
}

}  // namespace
}  // namespace tp
