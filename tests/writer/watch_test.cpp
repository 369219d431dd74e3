#include "writer/watch.hpp"

#include <gmock/gmock.h>

#include <list>

#include "ledger/roster.hpp"

namespace tp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint32_t kRanks = 2000;
constexpr Instant kStart = Instant() + 1h;
const SendReport kSaved{Outcome::kSaved, {}};

std::optional<StepSlot> slip_of(std::initializer_list<StepIndex> steps, uint32_t every = 1) {
  Trail trail;
  for (const StepIndex step : steps) trail.note(step, 7, every);
  return trail.slip();
}

TEST(Trail, ALoneStepLeftOutOfASeriesIsASlip) {
  EXPECT_EQ(slip_of({1, 2}), StepSlot(0, 7));
  EXPECT_EQ(slip_of({4, 0, 3, 1, 3}), StepSlot(2, 7));
  EXPECT_EQ(slip_of({0, 5, 15}, 5), StepSlot(10, 7));
}

TEST(Trail, AShareOfTheStepsIsNot) {
  EXPECT_FALSE(slip_of({2, 0, 1}));
  EXPECT_FALSE(slip_of({1, 3, 5}));
  EXPECT_FALSE(slip_of({0, 2, 4, 5}));
  EXPECT_FALSE(slip_of({0, 1, 4, 5}));
  EXPECT_FALSE(slip_of({2, 3}));
}

LaunchRoll roll_of(const Roster& roster, uint64_t launch) {
  return roster.roll({{.seat = Seat{launch, 0, 2}}}).launches.at(launch);
}

TEST(Roster, AVisitThatComesLateDoesNotUndoALaterOne) {
  Roster roster;
  roster.note({.writer = 1, .serial = 2, .leaving = true, .seat = Seat{7, 0, 2, 5}});
  roster.note({.writer = 1, .serial = 1, .seat = Seat{7, 0, 2, 0}});
  EXPECT_EQ(roster.roll({}).present, 0);
  EXPECT_EQ(roll_of(roster, 7).abandoned_before, 0);
  roster.note({.writer = 2, .serial = 1, .leaving = true, .seat = Seat{7, 1, 2, 3}});
  EXPECT_EQ(roll_of(roster, 7).abandoned_before, 3);  // It may connect again.
  roster.note({.writer = 2, .serial = 2, .leaving = true, .seat = Seat{7, 1, 2, 3, false, {}, true}});
  EXPECT_EQ(roll_of(roster, 7).abandoned_before, 5);
}

TEST(Roster, OneThatHasMissedALeavingCountsFewerVisits) {
  Roster roster;
  roster.note({.writer = 1, .serial = 1});
  const Roll stale = roster.roll({});
  roster.note({.writer = 1, .serial = 2, .leaving = true});
  EXPECT_EQ(roster.roll({}).seen, stale.seen);
  EXPECT_GT(roster.roll({}).visits, stale.visits);
}

TEST(Roster, MembersThatEachMissedAnotherLeavingStillVouchForTheLatestProgram) {
  const auto visit = [](uint64_t program, uint64_t serial, StepIndex end) {
    return Visit{.writer = program,
                 .serial = serial,
                 .leaving = end > 0,
                 .seat = Seat{.ranks = 2, .end = end, .program = program}};
  };
  std::array<Roster, 3> members;
  std::set<Forerunners> accounts;
  for (uint64_t member = 0; member < members.size(); ++member) {
    for (uint64_t program = 1; program <= 3; ++program) {
      members.at(member).note(visit(program, 1, 0));
      if (program == member + 1) continue;
      EXPECT_TRUE(members.at(member).note(visit(program, 2, program)));
    }
    accounts.merge(members.at(member).roll({visit(4, 1, 0)}).forerunners);
  }
  EXPECT_EQ(*accounts.rbegin(), (Forerunners{4, 3, 2, 3}));
}

TEST(Roster, AProgramThatHasComeBackIsVouchedForOnlyOnceItExits) {
  std::array<Roster, 2> members;  // The second hears only the first two visits.
  const auto end_after = [&](uint64_t serial, bool leaving, StepIndex end, bool exiting = false) {
    const Seat seat{.ranks = 2, .end = end, .returned = serial > 2, .exiting = exiting, .program = 1};
    std::set<Forerunners> accounts;
    for (Roster& member : members) {
      if (serial <= 2 || &member == members.data()) member.note({1, serial, leaving, seat});
      accounts.merge(member.roll({{.writer = 2, .seat = Seat{.ranks = 2, .program = 2}}}).forerunners);
    }
    return accounts.rbegin()->end;
  };
  EXPECT_EQ(end_after(1, false, 0), kMaxSteps);
  EXPECT_EQ(end_after(2, true, 1), 1);
  EXPECT_EQ(end_after(3, false, 1), kMaxSteps);
  EXPECT_EQ(end_after(4, true, 2), kMaxSteps);
  EXPECT_EQ(end_after(5, true, 2, true), 2);
}

TEST(Roster, TheDeadOfAnIdleRunCountAgainOnceOneOfThemHasSpoken) {
  const auto roster_of = [](const std::vector<Visit>& visits) {
    Roster roster;
    for (const Visit& visit : visits) roster.note(visit);
    return roster;
  };
  Roster woken = roster_of(keep_while_idle({{.writer = 1, .serial = 1}, {.writer = 2, .serial = 1}}));
  woken.note({.writer = 3, .serial = 1, .leaving = true});
  EXPECT_EQ(woken.roll({}).present, 0);
  EXPECT_EQ(woken.roll({}).seen, 1);
  woken.note({.writer = 1, .serial = 2, .leaving = true});
  EXPECT_EQ(woken.roll({}).present, 1);
  EXPECT_EQ(roster_of(woken.visits()).roll({}).present, 1);
  EXPECT_THAT(keep_while_idle(woken.visits()), testing::SizeIs(2));
}

TEST(Roster, TheRanksOfTwoLaunchesDoNotAddUp) {
  Roster roster;
  roster.note({.writer = 1, .serial = 1, .leaving = true, .seat = Seat{7, 0, 2, 5}});
  roster.note({.writer = 2, .serial = 1, .leaving = true, .seat = Seat{8, 1, 2, 5}});
  EXPECT_EQ(roll_of(roster, 7).abandoned_before, 0);
}

TEST(Roster, ALaunchAwaitsAStepOnlyIfEveryRankDoes) {
  Roster roster;
  roster.note({.writer = 1, .serial = 1, .seat = Seat{7, 0, 2, 9, false, 3}});
  roster.note({.writer = 2, .serial = 1, .seat = Seat{7, 1, 2, 9, false, 2}});
  EXPECT_FALSE(roll_of(roster, 7).awaited);
  roster.note({.writer = 2, .serial = 2, .seat = Seat{7, 1, 2, 9, false, 3}});
  EXPECT_EQ(roll_of(roster, 7).awaited, 3);
}

// A launch in which each rank has one block, and has handed over that of step 1.
class LargeJob : public testing::Test {
 protected:
  LargeJob() {
    for (uint32_t rank = 0; rank < kRanks; ++rank) {
      Watch& watch = ranks_.emplace_back(declaration_, Launch{"r", rank, kRanks, true},
                                         std::make_shared<Trail>(), mix(rank, 1), kStart);
      EXPECT_FALSE(watch.answered(watch.question(), RunProgress{}, kStart));
      watch.took({1, rank}, kStart);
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
                         .roll = {kRanks, present}};
    });
    askers += calls > 1 ? 1 : 0;
    EXPECT_TRUE(watch.settled() && watch.take_failure() && watch.take_notices().empty());
  }
  EXPECT_THAT(askers, testing::AllOf(testing::Ge(16), testing::Le(32)));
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
