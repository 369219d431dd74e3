#include "operator/migrate/old_rules.hpp"

#include <gmock/gmock.h>

namespace tp::migrate {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr Ballot kCast{1, {}, 1};

Vote vote(Slot slot, uint64_t value, Ballot ballot) { return {0, slot, ballot, Digest{value, 0}, {}, true}; }

OldConfig config(Revision base, size_t copies, std::vector<Vote> votes, bool is_named = false) {
  return {base, MemberStates(copies, LedgerState{.votes = std::move(votes)}), is_named};
}

std::vector<std::pair<Slot, uint64_t>> values(const OldVotes& merged) {
  std::vector<std::pair<Slot, uint64_t>> found;
  for (const Vote& one : merged.votes) {
    for (const uint64_t value : {1, 2}) {
      if (one.digest == Digest{value, 0}) found.emplace_back(one.slot, value);
    }
  }
  return found;
}

TEST(OldRules, ARivalThatLostYieldsToTheOneThatWasVotedIn) {
  const OldVotes merged = merge_old_configs(
      {config(5, 3, {vote(0, 1, kDecided)}), config(5, 1, {vote(0, 2, kCast), vote(1, 2, kCast)})}, {});
  EXPECT_THAT(values(merged), ElementsAre(Pair(0, 2), Pair(1, 2)));
}

TEST(OldRules, ALaterConfigurationOutranksAVoteThatWasNotChosenInTheOneThatEtcdNames) {
  const OldVotes merged =
      merge_old_configs({config(5, 1, {vote(0, 1, kCast)}, true), config(8, 1, {vote(0, 2, kCast)})}, {});
  EXPECT_THAT(values(merged), ElementsAre(Pair(0, 2)));
}

TEST(OldRules, WhatWasChosenInTheOneThatEtcdNamesOutranksACopyFromAnotherEtcd) {
  const OldVotes merged = merge_old_configs(
      {config(5, 2, {vote(0, 1, kCast), vote(1, 1, kCast)}, true), config(80, 3, {vote(0, 2, kCast)})}, {});
  EXPECT_THAT(values(merged), ElementsAre(Pair(0, 1), Pair(1, 1)));
}

TEST(OldRules, AHandoverThatWasCutShortIsCompletedFromItsSource) {
  const OldVotes merged = merge_old_configs(
      {config(2, 3, {vote(0, 1, kCast), vote(2, 1, kCast)}),
       config(5, 3, {vote(0, 1, kCast), vote(1, 1, kCast)}), config(8, 2, {vote(0, 1, kDecided)})},
      {});
  EXPECT_THAT(values(merged), ElementsAre(Pair(0, 1), Pair(1, 1)));
  EXPECT_EQ(merged.floor, 5);
}

TEST(OldRules, TheRemainsOfAnEarlierRunOfTheNameAddNothing) {
  const OldConfig remains = config(2, 3, {vote(0, 2, kCast), vote(1, 2, kCast)});
  EXPECT_THAT(values(merge_old_configs({remains, config(9, 3, {})}, {})), ElementsAre());
  const OldVotes merged = merge_old_configs({remains, config(9, 3, {vote(0, 1, kDecided)})}, {});
  EXPECT_THAT(values(merged), ElementsAre(Pair(0, 1)));
  EXPECT_EQ(merged.floor, 9);
}

TEST(OldRules, ASnapshotCountsWhereNoCopyHasAVote) {
  const std::vector<Vote> snapshot{vote(0, 1, kDecided), vote(1, 1, kDecided)};
  EXPECT_THAT(values(merge_old_configs({config(5, 2, {vote(0, 2, kCast)})}, snapshot)),
              ElementsAre(Pair(0, 2), Pair(1, 1)));
}

// Its id is its base.
OldConfig on_disk(const HelperId& helper, JournalSpot spot, Revision base, std::vector<Vote> votes) {
  return {base, {LedgerState{.votes = std::move(votes)}}, false, ConfigId(base), {{helper, spot}}};
}

Vote held_by(uint64_t holder, Vote vote) {
  vote.holders = {Incarnation{holder}};
  return vote;
}

TEST(OldRules, TheOrderOnOneDiskOutranksTheRevisionsOfTwoEtcds) {
  const OldVotes merged = merge_old_configs({on_disk("a", {3, 3}, 80, {vote(0, 2, kCast), vote(1, 2, kCast)}),
                                             on_disk("a", {7, 7}, 5, {vote(0, 1, kCast)})},
                                            {});
  EXPECT_THAT(values(merged), ElementsAre(Pair(0, 1)));
  EXPECT_THAT(merged.outlived, ElementsAre(ConfigId{80}));
  EXPECT_EQ(merged.floor, 5);
  EXPECT_FALSE(merged.unordered);
}

TEST(OldRules, ALateInstallOfARivalOutlivesNothing) {
  const OldVotes merged =
      merge_old_configs({on_disk("a", {3, 3}, 8, {vote(0, 1, kCast)}), on_disk("a", {7, 0}, 5, {})}, {});
  EXPECT_THAT(values(merged), ElementsAre(Pair(0, 1)));
}

TEST(OldRules, AVoteInTheConfigurationThatWasCopiedFromOutlivesNothing) {
  EXPECT_FALSE(is_outlived(on_disk("a", {3, 0}, 8, {held_by(4, vote(0, 1, kDecided))}),
                           on_disk("a", {7, 7}, 5, {held_by(4, vote(0, 1, kCast))})));
}

TEST(OldRules, OneThatTheStoreShowsToBeSpentSetsNoFloor) {
  OldConfig spent = on_disk("a", {3, 3}, 80, {vote(0, 2, kCast)});
  spent.is_spent = true;
  const OldVotes merged = merge_old_configs({spent, on_disk("b", {7, 7}, 5, {vote(0, 1, kCast)})}, {});
  EXPECT_THAT(values(merged), ElementsAre(Pair(0, 1)));
  EXPECT_EQ(merged.floor, 5);
}

TEST(OldRules, CopiesThatDifferNeedMoreThanTheirBasesToBeOrdered) {
  const OldConfig high = on_disk("a", {3, 3}, 80, {held_by(4, vote(0, 1, kCast))});
  const auto is_ordered = [&](const OldConfig& low, StepIndex published = 0, Revision reached = 0) {
    return !merge_old_configs({high, low}, {}, published, reached).unordered;
  };
  const OldConfig stranger = on_disk("b", {2, 2}, 5, {held_by(6, vote(1, 1, kCast))});
  EXPECT_FALSE(is_ordered(stranger));
  EXPECT_TRUE(is_ordered(stranger, 1));
  EXPECT_TRUE(is_ordered(stranger, 0, 80));
  EXPECT_TRUE(is_ordered(on_disk("a", {2, 2}, 5, {held_by(6, vote(1, 1, kCast))})));
  EXPECT_TRUE(is_ordered(on_disk("b", {2, 2}, 5, {held_by(4, vote(1, 1, kCast))})));
  EXPECT_TRUE(is_ordered(on_disk("b", {2, 2}, 5, {held_by(6, vote(0, 1, kCast))})));
  // A copy made after a restore has the processes of its source, which may have the higher base.
  EXPECT_FALSE(is_ordered(on_disk("b", {2, 0}, 5, {held_by(4, vote(1, 1, kDecided))})));
}

}  // namespace
}  // namespace tp::migrate
