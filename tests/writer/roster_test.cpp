#include "helper/ledger/roster.hpp"

#include <gmock/gmock.h>

#include "common/format/ledger_snapshot.hpp"

namespace tp {
namespace {

Visit arrival(uint64_t writer, uint32_t seat, uint64_t holder) {
  return {.writer = writer, .serial = 1, .seat = Seat{seat, 2, holder}};
}

Visit departure(Visit visit, bool is_done) {
  ++visit.serial;
  visit.leaving = true;
  visit.seat->is_done = is_done;
  return visit;
}

Roster roster_of(const std::vector<Visit>& visits) {
  Roster roster;
  for (const Visit& visit : visits) roster.note(visit);
  return roster;
}

const Visit kFirst = arrival(1, 0, 10);
const Visit kSecond = arrival(2, 1, 20);

TEST(Roster, AVisitThatComesLateDoesNotUndoALaterOne) {
  EXPECT_EQ(roster_of({departure(kFirst, false), kFirst}).roll({}).present, 0);
}

TEST(Roster, OneThatHasMissedALeavingCountsFewerVisits) {
  EXPECT_GT(roster_of({kFirst, departure(kFirst, false)}).roll({}).visits,
            roster_of({kFirst}).roll({}).visits);
}

TEST(Roster, ARunIsOverOnlyOnceEverySeatIsDoneAndNobodyHasItOpen) {
  const Visit done = departure(kFirst, true);
  EXPECT_FALSE(roster_of({done}).roll({}).is_over);
  EXPECT_FALSE(roster_of({done, departure(kSecond, false)}).roll({}).is_over);
  EXPECT_FALSE(roster_of(keep_while_idle({done, kSecond})).roll({}).is_over);
  EXPECT_FALSE(roster_of({done, departure(kSecond, true), {.writer = 3, .serial = 1}}).roll({}).is_over);
  EXPECT_TRUE(roster_of({done, departure(kSecond, true)}).roll({}).is_over);
}

TEST(Roster, ASeatIsContestedByAnotherProgramButNotByAWorker) {
  const Visit worker = arrival(3, 0, 10);
  const Visit rival = arrival(4, 0, 11);
  EXPECT_TRUE(roster_of({kFirst, kSecond, worker}).roll({worker}).contested.empty());
  const std::vector<Visit> idle = keep_while_idle(roster_of({kFirst, kSecond}).visits());
  EXPECT_THAT(roster_of({idle[0], idle[1], rival}).roll({rival}).contested, testing::ElementsAre(0));
}

TEST(Roster, OnceASeatIsContestedNoProgramOfAScriptGetsAnother) {
  EXPECT_THAT(roster_of({kFirst, arrival(4, 0, 11), kSecond}).roll({kSecond}).contested,
              testing::ElementsAre(1));
}

TEST(Roster, ACrowdOfWorkersDoesNotPushASeatOutOfAHandover) {
  Roster roster = roster_of({departure(arrival(UINT64_MAX, 1, 20), false)});
  for (uint64_t worker = 1; worker < 40'000; ++worker) roster.note(departure(arrival(worker, 0, 10), false));
  Roster moved = roster_of(roster.visits());
  const Visit rival = arrival(0, 1, 21);
  moved.note(rival);
  EXPECT_THAT(moved.roll({rival}).contested, testing::ElementsAre(1));
}

TEST(Roster, TheLargestLaunchKeepsEverySeatThroughAHandover) {
  Roster roster;
  for (uint32_t rank = 0; rank < kMaxBlocksPerStep; ++rank) roster.note(arrival(rank + 1, rank, 10));
  Roster moved = roster_of(roster.visits());
  const Visit rival = arrival(0, kMaxBlocksPerStep - 1, 11);
  moved.note(rival);
  EXPECT_THAT(moved.roll({rival}).contested, testing::ElementsAre(kMaxBlocksPerStep - 1));
}

TEST(Roster, OneThatWorkersHaveFilledStillKeepsProgramsApart) {
  Roster roster;
  for (uint64_t worker = 0; worker < 140'000; ++worker) roster.note(arrival(worker + 10, 0, 10));
  const Visit rival = arrival(4, 1, 21);
  roster.note(kSecond);
  roster.note(rival);
  EXPECT_THAT(roster.roll({rival}).contested, testing::ElementsAre(1));
}

TEST(Roster, ASeatsSecondProgramDoesNotShutOutTheSlowerRanksOfTheFirst) {
  std::vector<Visit> visits{kFirst, arrival(4, 0, 11), kSecond};
  for (Visit& visit : visits) {
    if (visit.seat) visit.seat->earlier_programs = visit.writer == 4 ? 1 : 0;
  }
  EXPECT_THAT(roster_of(visits).roll(visits).contested, testing::ElementsAre(0));
}

TEST(Roster, TheLatestRemarksOutlastMergingAndIdling) {
  const Visit latest{.remark = StepRemark{5, "two times"}};
  const Roster merged = roster_of({latest, {.remark = StepRemark{3, "two cycles"}}, latest});
  EXPECT_EQ(roster_of(keep_while_idle(merged.visits())).remarks(),
            (std::set<StepRemark>{{3, "two cycles"}, {5, "two times"}}));
}

TEST(Roster, ASnapshotWithTheVisitsOfVersion02Opens) {
  const auto seat = std::tuple(7, 0, 2, 5, false, std::optional<int>(), true, 99, false);
  const auto visit = std::tuple(1, 2, true, seat, std::pair(3, 0), 4, false, false);
  const auto old = std::tuple(4, std::vector<int>(), std::pair("id", "place"), std::vector{visit});
  const LedgerSnapshot snapshot = deserialize<LedgerSnapshot>(bytes_of(serialize(old))).value();
  ASSERT_EQ(snapshot.visits.size(), 1);
  const Visit& read = snapshot.visits.front();
  EXPECT_EQ(std::tuple(read.writer, read.leaving, read.last), std::tuple(1, true, 4));
  EXPECT_FALSE(read.seat || read.remark);
}

}  // namespace
}  // namespace tp
