#include "rank/writer/watch.hpp"

#include <gmock/gmock.h>

#include <list>

namespace tp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint32_t kRanks = 2000;
constexpr Instant kStart = Instant() + 1h;
const SendReport kSaved{Outcome::kSaved, {}};

// A launch in which each rank has one block, and has handed over that of step 1.
class LargeJob : public testing::Test {
 protected:
  LargeJob() {
    for (uint32_t rank = 0; rank < kRanks; ++rank) {
      Watch& watch = ranks_.emplace_back(declaration_, Launch{"r", rank, kRanks},
                                         std::make_shared<Attendance>(), mix(rank, 1), kStart);
      EXPECT_FALSE(watch.answered(watch.question(), RunProgress{}, kStart));
      watch.took({1, rank});
    }
  }

  // Answers the rank's questions until it has no more, and counts them.
  static size_t answer_all(Watch& watch, const std::function<RunProgress(Instant)>& pool) {
    size_t calls = 0;
    for (Instant now = watch.next_question(); now != Instant::max(); now = watch.next_question(), ++calls)
      EXPECT_FALSE(watch.answered(watch.question(), pool(now), now));
    return calls;
  }

  const Declaration declaration_{.id = {"jet", "r"}, .fields = {{.name = "u", .blocks = kRanks}}};
  std::list<Watch> ranks_;
};

TEST_F(LargeJob, OnlyAFewRanksAskMoreThanOnceToClose) {
  uint64_t present = kRanks;
  size_t askers = 0;
  for (Watch& watch : ranks_) {
    (void)watch.attempted(1, kSaved, kStart);
    watch.leave({}, kStart);
    --present;
    const size_t calls = answer_all(watch, [&](Instant now) {
      return RunProgress{.published = now < kStart + 3s ? 1U : 2U,
                         .incomplete = 2,
                         .has_open_steps = true,
                         .roll = {present}};
    });
    askers += calls > 1 ? 1 : 0;
    EXPECT_TRUE(watch.settled() && watch.take_failure() && watch.take_notices().empty());
  }
  EXPECT_THAT(askers, testing::AllOf(testing::Ge(16), testing::Le(32)));
}

TEST_F(LargeJob, OnlyTheLastFewToExitNameAGap) {
  uint64_t held = kRanks;
  size_t lines = 0;
  for (Watch& watch : ranks_) {
    watch.leave({.is_done = true, .at_exit = true}, kStart);
    --held;
    answer_all(watch, [&](Instant /*now*/) { return RunProgress{.roll = {.held = held}, .end = 2}; });
    lines += watch.take_notices().size();
  }
  EXPECT_EQ(lines, 16);
}

TEST_F(LargeJob, ClosingGivesUpOnAPoolThatMakesNoHeadwayAndSaysSo) {
  Watch& watch = ranks_.front();
  watch.leave({}, kStart);
  answer_all(watch, [](Instant now) {
    EXPECT_LT(now, kStart + 11s);
    return RunProgress{.problem = "the store is full", .incomplete = 2, .has_open_steps = true};
  });
  EXPECT_TRUE(watch.take_failure());
  EXPECT_THAT(watch.take_notices(), ElementsAre(HasSubstr("from step 0 on: the store is full")));
}

TEST_F(LargeJob, EveryBlockedRankSaysWhyButFewInAnySecond) {
  std::map<const Watch*, size_t> lines;
  for (Instant now = kStart; now < kStart + 11min; now += 1s) {
    size_t at_once = 0;
    for (Watch& watch : ranks_) {
      (void)watch.attempted(1, SendReport{Outcome::kBusy, "staging space is full"}, now);
      watch.caller_waits(now);
      for (const std::string& notice : watch.take_notices()) {
        EXPECT_THAT(notice, HasSubstr("step 1 of jet/r: staging space is full"));
        ++lines[&watch];
        ++at_once;
      }
    }
    EXPECT_LE(at_once, 32);
    EXPECT_TRUE(now != kStart + 5s || at_once >= 16);
  }
  EXPECT_EQ(lines.size(), kRanks);
}

TEST_F(LargeJob, EveryRankThatIsTooFarAheadSoonKnowsTheMissingBlockAndFailsOnNone) {
  RunProgress progress{.has_open_steps = true, .refused_from = 1};
  progress.lacking.insert(7);
  for (Watch& watch : ranks_) {
    for (Instant now = kStart; now < kStart + 20s; now += 1s) {
      (void)watch.attempted(1, SendReport{Outcome::kBusy, "too far ahead"}, now);
      watch.caller_waits(now);
      if (watch.next_question() <= now) (void)watch.answered(watch.question(), progress, now);
      ASSERT_TRUE(now == kStart || watch.cause().find("block 7 of field 'u'") != std::string::npos);
      ASSERT_FALSE(watch.dead_end(now));
    }
  }
}

TEST_F(LargeJob, ASkippedStepIsMentionedOnceWhileTheJobRuns) {
  Watch& watch = ranks_.front();
  (void)watch.attempted(1, kSaved, kStart);
  RunProgress progress{.overtaken = 1, .has_open_steps = true};
  for (Slot slot = 0; slot < kRanks; ++slot) progress.lacking.insert(slot);
  answer_all(watch, [&](Instant /*now*/) { return progress; });
  EXPECT_THAT(watch.take_notices(), ElementsAre(HasSubstr("step 0 of jet/r has no blocks")));
  EXPECT_TRUE(watch.take_warning());
}

}  // namespace
}  // namespace tp
