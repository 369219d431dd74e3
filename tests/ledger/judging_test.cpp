#include "helper/ledger/judging.hpp"

#include <gtest/gtest.h>

#include "helper/ledger/judges.hpp"

namespace tp {
namespace {

// One letter for each member: intact, restarted, wiped, forgotten, or '-' for no answer. Each lists all as
// living.
Sealed answers(std::string_view letters) {
  Sealed sealed;
  for (const char letter : letters) {
    const auto standing = static_cast<Standing>(std::string_view("irwf").find(letter));
    sealed.states.emplace_back();
    if (letter != '-') sealed.states.back() = LedgerState{.standing = standing, .living = {Incarnation{}}};
  }
  return sealed;
}

TEST(Judging, ThreeNamesNeedTwoIntactOrEveryone) {
  for (const char* enough : {"ii-", "iiw", "irr", "rrw", "irf", "rff", "ii", "if", "rw"})
    EXPECT_TRUE(suffices({}, answers(enough).answered())) << enough;
  for (const char* too_few : {"i--", "ir-", "rr-", "iww", "iwf", "i-", "r-", "ww"})
    EXPECT_FALSE(suffices({}, answers(too_few).answered())) << too_few;
}

TEST(Judging, FiveNamesBearTwoFailures) {
  const Epoch epoch{.failures = 2};
  for (const char* enough : {"iii--", "iiiww", "rrrww", "irrwf"})
    EXPECT_TRUE(suffices(epoch, answers(enough).answered())) << enough;
  for (const char* too_few : {"ii---", "iirr-", "iiwww", "iiwwf"})
    EXPECT_FALSE(suffices(epoch, answers(too_few).answered())) << too_few;
  EXPECT_FALSE(lost_a_quorum(epoch, answers("iirff").answered()));
  EXPECT_TRUE(lost_a_quorum(epoch, answers("irfff").answered()));
}

TEST(Judging, AMemberThatHasPromisedMoreDoesNotCount) {
  Sealed sealed = answers("ii-");
  sealed.ballot = {1};
  sealed.states[1]->promised = {4};
  EXPECT_FALSE(suffices({}, sealed.promised()));
  EXPECT_EQ(sealed.next_round(), 5);
}

TEST(Judging, TheStoreIsNeededUnlessAnIntactMemberWouldKnow) {
  for (const char* proved : {"ii-", "iiw", "irr", "irf"})
    EXPECT_FALSE(needs_the_store({}, answers(proved).states)) << proved;
  for (const char* doubted : {"rrr", "irw", "rff", "iff"})
    EXPECT_TRUE(needs_the_store({}, answers(doubted).states)) << doubted;
  Sealed unlisted = answers("irr");
  unlisted.states[2]->living.clear();
  EXPECT_TRUE(needs_the_store({}, unlisted.states));
}

TEST(Judging, TheHighestBallotsSuccessorIsProposedAgain) {
  Sealed sealed = answers("iii");
  EXPECT_FALSE(accepted_successor(sealed.states));
  sealed.states[0]->accepted = {{2}, {.id = ConfigId{20}}};
  sealed.states[2]->accepted = {{1}, {.id = ConfigId{10}}};
  EXPECT_EQ(accepted_successor(sealed.states)->id, ConfigId{20});
}

TEST(Judging, TheStoreJudgesAfterParkingAndAfterALostQuorum) {
  const Epoch open = successor_of({}, EpochKind::kOpen, false);
  EXPECT_TRUE(store_judges({}, open));
  const Epoch parked = successor_of(open, EpochKind::kParked, false);
  EXPECT_FALSE(store_judges(open, parked));
  EXPECT_EQ(successor_of(parked, EpochKind::kClosed, false).snapshot, parked.number);
  const Epoch forced = successor_of(open, EpochKind::kOpen, true);
  EXPECT_TRUE(store_judges(open, forced));
  EXPECT_GT(forced.number, 1'000'000);
}

TEST(JudgingDeathTest, AClosingRunIsNeverOpenedAgain) {
  const Epoch closing{.number = 3, .kind = EpochKind::kClosing};
  EXPECT_DEATH(check_link(closing, successor_of(closing, EpochKind::kParked, false)), "stays closed");
}

}  // namespace
}  // namespace tp
