#include "ledger/old_rules.hpp"

#include <gmock/gmock.h>

namespace tp {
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

}  // namespace
}  // namespace tp
