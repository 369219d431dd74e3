#include "client/stagger.hpp"

#include <gtest/gtest.h>

#include <set>
#include <tuple>

namespace tp {
namespace {

constexpr uint64_t kLatest = 1000;

BurstSpan::Pool on(size_t machines, int64_t view = 1) { return {view, machines}; }

View view_of(BurstSpan::Pool pool) {
  std::vector<Address> helpers(pool.machines);
  for (size_t i = 0; i < helpers.size(); ++i) helpers[i] = fmt::format("machine{}:7400", i);
  return {pool.view, helpers};
}

// Of the last step, and begins the next.
void hear(Stagger& stagger, std::optional<uint64_t> burst, BurstSpan::Pool pool,
          const std::optional<View>& own = {}) {
  stagger.span.note_saved(
      {.view = pool.view, .crowd = 2000, .helpers = 64, .machines = pool.machines, .burst = burst}, 1);
  stagger.span.begin_step(own.value_or(view_of(pool)));
}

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
  for (const auto& [machines, most] : {std::pair(1, 5s), {64, 5s}, {12, 12s}, {2, 15s}}) {
    std::set<Duration> delays;
    for (uint64_t random = 0; random <= kLatest; ++random) {
      Stagger stagger;
      hear(stagger, 120'000, on(machines));
      stagger.note_queued(1h);
      delays.insert(stagger.take_delay(random));
    }
    EXPECT_GT(delays.size(), 500);
    EXPECT_EQ(*delays.begin(), 0s);
    EXPECT_EQ(*delays.rbegin(), most) << machines;
  }
}

TEST(Stagger, ABurstStaysSpreadOverTheLinksNeedThoughNoQueueForms) {
  Stagger stagger;
  hear(stagger, 80'000, on(4));
  for (int step = 0; step < 10; ++step) {
    EXPECT_EQ(stagger.take_delay(kLatest), 12s);
    hear(stagger, std::nullopt, on(4, 2 + step));  // Each view brings a helper that is new to the run.
  }
  hear(stagger, 40'000, on(4, 20));
  EXPECT_EQ(stagger.take_delay(kLatest / 2), 3s);
}

TEST(Stagger, AGuessOrAnOldWordLastsTwoSteps) {
  Stagger guessed;
  guessed.expect(80'000, 2000, on(4));
  guessed.span.begin_step(view_of(on(4)));
  Stagger heard;
  hear(heard, 80'000, on(4));
  for (int step = 0; step < 3; ++step) {
    for (Stagger* stagger : {&guessed, &heard}) {
      EXPECT_EQ(stagger->span.machines(), step < 2 ? 4U : 0U) << step;
    }
    hear(guessed, std::nullopt, on(4, 2 + step));
    hear(heard, std::nullopt, on(4));
  }
}

TEST(Stagger, BlocksThatARankSendsInARowCountAsOne) {
  for (const auto& [in_progress, delay] : {std::pair(1, 0s), {4, 3s}, {16, 12s}}) {
    Stagger stagger;
    hear(stagger, 80'000, on(4));
    for (int block = 0; block < 16; ++block) stagger.span.note_saved({}, in_progress);
    stagger.span.begin_step(view_of(on(4)));
    EXPECT_EQ(stagger.take_delay(kLatest), delay) << in_progress;
  }
}

TEST(Stagger, ATurnBeyondTheLinksNeedIsKept) {
  Stagger stagger;
  hear(stagger, 80'000, on(4));
  stagger.note_queued(16s);
  EXPECT_EQ(stagger.take_delay(0), 13600ms);
}

TEST(Stagger, NewMachinesCountOnceTheRankHasTheirView) {
  Stagger stagger;
  hear(stagger, 80'000, on(4));
  hear(stagger, 80'000, on(16, 2), view_of(on(4)));
  EXPECT_EQ(stagger.span.machines(), 4U);
  hear(stagger, 80'000, on(16, 3), view_of(on(4)));  // One helper has restarted since.
  stagger.span.begin_step(view_of(on(16, 2)));
  EXPECT_EQ(stagger.take_delay(kLatest), 3s);
}

TEST(Stagger, AfterALargeShrinkTurnsAreDrawnAgainBehindTheFirstCalls) {
  for (const auto& [random, turn] : {std::pair<uint64_t, Duration>(0, 3s), {kLatest, 15s}}) {
    Stagger stagger;
    hear(stagger, 80'000, on(16));
    const Duration first_call = stagger.take_delay(random);
    EXPECT_EQ(first_call + stagger.take_new_delay(random, on(4, 2)), turn);
    EXPECT_EQ(stagger.take_new_delay(random, on(4, 2)), 0ms);
    EXPECT_EQ(stagger.span.machines(), 4U);
  }
}

TEST(Stagger, OneHelperThatIsGoneOrBehindCausesNoNewTurn) {
  Stagger stagger;
  hear(stagger, 20'000, on(3));
  EXPECT_EQ(stagger.take_new_delay(kLatest, on(2, 2)), 0ms);
  hear(stagger, 80'000, on(16, 5));
  EXPECT_EQ(stagger.take_new_delay(kLatest, on(4, 4)), 0ms);
  hear(stagger, 80'000, on(4, 4));
  EXPECT_EQ(stagger.take_delay(kLatest), 3s);
}

TEST(Stagger, ASmallBurstIgnoresAShrink) {
  Stagger stagger;
  hear(stagger, 2000, on(16));
  EXPECT_EQ(stagger.span.machines(), 0U);
  EXPECT_EQ(stagger.take_new_delay(kLatest, on(2, 2)), 0ms);
}

TEST(Stagger, AFirstStepIsSpreadOnlyIfTheNewRunsAreVeryLarge) {
  for (const auto& [blocks, machines, delay] : {std::tuple(29'999, 1, 0ms),
                                                {29'999, 4, 0ms},
                                                {30'000, 4, 4500ms},
                                                {40'000, 1, 1500ms},
                                                {160'000, 64, 3000ms},
                                                {80'000, 4, 12000ms}}) {
    Stagger large;
    large.expect(blocks, 2000, on(machines));
    EXPECT_EQ(large.take_delay(kLatest), delay) << blocks;
    Stagger small;
    small.expect(blocks, 199, on(machines));
    EXPECT_EQ(small.take_delay(kLatest), 0ms) << blocks;
  }
}

}  // namespace
}  // namespace tp
