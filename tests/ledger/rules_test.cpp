#include "helper/ledger/rules.hpp"

#include <gtest/gtest.h>

#include "helper/ledger/acceptor.hpp"

namespace tp {
namespace {

constexpr Ballot kLow{1, Incarnation{1}, 1};
constexpr Ballot kHigh{2, Incarnation{1}, 2};

TEST(Rules, AVoteIsChosenOnlyWhenTwoMembersHaveSyncedOneBallot) {
  const auto merged = [](Vote a, Vote b) {
    return merge_states({LedgerState{.votes = {std::move(a)}}, LedgerState{.votes = {std::move(b)}}}, 2)
        .votes.at(0);
  };
  EXPECT_TRUE(merged({0, 0, kLow, {1, 1}, {}, true}, {0, 0, kLow, {1, 1}, {}, true}).synced);
  EXPECT_FALSE(merged({0, 0, kLow, {1, 1}, {}, true}, {0, 0, kLow, {1, 1}, {}, false}).synced);
  const Vote highest = merged({0, 0, kLow, {1, 1}, {}, true}, {0, 0, kHigh, {2, 2}, {}, true});
  EXPECT_FALSE(highest.synced);
  EXPECT_EQ(highest.digest, (Digest{2, 2}));
}

TEST(Rules, MergesMembersThatEachLackSomeVotes) {
  const auto vote = [](StepIndex step, Slot slot) { return Vote{step, slot, kLow, {1, 1}, {}, true}; };
  const MergedLedger merged =
      merge_states({LedgerState{.votes = {vote(0, 0), vote(1, 2), vote(2, 0)}}, std::nullopt,
                    LedgerState{.published = 1, .votes = {vote(1, 1), vote(1, 2)}}},
                   2);
  std::vector<std::tuple<StepIndex, Slot, bool>> found;
  found.reserve(merged.votes.size());
  for (const Vote& one : merged.votes) found.emplace_back(one.step, one.slot, one.synced);
  EXPECT_EQ(found, (decltype(found){{1, 1, false}, {1, 2, true}, {2, 0, false}}));
}

TEST(Rules, TheLimitOnOpenStepsCountsTheBlocksThatAreDue) {
  const auto limit = [](std::vector<FieldSpec> fields) {
    return open_step_limit({.fields = std::move(fields)});
  };
  EXPECT_EQ(limit({{.blocks = 2000}}), 262);
  EXPECT_EQ(limit({{.blocks = 1}}), 100'000);
  EXPECT_EQ(limit({{.blocks = kMaxBlocksPerStep}}), 2);
  EXPECT_EQ(limit({{.blocks = 2000, .every = 300}}), 262 * 300);
  EXPECT_EQ(limit({{.blocks = kMaxBlocksPerStep, .every = UINT32_MAX}}), uint64_t{2} * UINT32_MAX);
  EXPECT_EQ(limit({{.blocks = 1}, {.blocks = 2000, .every = 300}}), 68'288);
  EXPECT_EQ(limit({{.blocks = 288, .is_static = true}, {.blocks = 2000, .every = 300}}), 262 * 300);
}

TEST(Acceptor, GivesItsVotesInPages) {
  Acceptor acceptor(4);
  acceptor.load({.votes = {{0, 1, kLow}, {0, 5, kLow}, {2, 0, kLow}, {2, 3, kLow}}});
  const std::vector<Vote> page = acceptor.votes(VotePage{0, 2, 2});
  ASSERT_EQ(page.size(), 2);
  EXPECT_EQ(std::tuple(page[0].slot, page[1].step, page[1].slot), std::tuple(5, 2, 0));
  EXPECT_TRUE(acceptor.votes(VotePage{2, 4, 2}).empty());
}

constexpr std::array<Slot, 1> kFirstSlot{0};

bool accepts(Acceptor& acceptor, const Vote& vote) {
  const VoteReply reply = acceptor.accept(vote.step, {&vote, 1});
  return reply.verdict == Verdict::kYes && reply.outbid.empty();
}

TEST(Acceptor, KeepsItsPromisesAndAnInstalledValue) {
  Acceptor acceptor(4);
  acceptor.load({.votes = {{0, 1, kDecided, {7, 7}}}});
  EXPECT_FALSE(accepts(acceptor, {0, 1, kHigh, {8, 8}}));
  EXPECT_TRUE(accepts(acceptor, {0, 1, kHigh, {7, 7}}));
  EXPECT_EQ(acceptor.prepare(0, kFirstSlot, kHigh).verdict, Verdict::kYes);
  EXPECT_FALSE(accepts(acceptor, {0, 0, kLow, {1, 1}}));
}

TEST(Acceptor, TellsAProposerTheLowestNumberOfAStep) {
  Acceptor acceptor(4);
  const auto lowest = [&] {
    const SeatNumber found = acceptor.prepare(0, kFirstSlot, kLow).lowest.value_or(SeatNumber{-1});
    return std::pair<int, int>(found.number, found.seat);
  };
  EXPECT_EQ(lowest(), std::pair(-1, 0));
  acceptor.load({.votes = {{0, 1, kDecided, {.low = 30}}, {1, 1, kDecided, {.low = 5}}}});
  EXPECT_EQ(lowest(), std::pair(30, 1));
  ASSERT_TRUE(accepts(acceptor, {0, 2, kLow, {.low = 20}}));
  EXPECT_EQ(lowest(), std::pair(20, 2));
  ASSERT_TRUE(accepts(acceptor, {0, 2, kHigh, {.low = 40}}));
  EXPECT_EQ(lowest(), std::pair(30, 1));
  acceptor.end_with(1);
  EXPECT_FALSE(acceptor.prepare(0, kFirstSlot, kLow).is_last);
  EXPECT_TRUE(acceptor.prepare(1, kFirstSlot, kLow).is_last);
}

TEST(Acceptor, OneBallotTakesOneDigest) {
  Acceptor acceptor(4);
  EXPECT_TRUE(accepts(acceptor, {0, 0, kLow, {1, 1}}));
  EXPECT_FALSE(accepts(acceptor, {0, 0, kLow, {2, 2}}));
  EXPECT_TRUE(accepts(acceptor, {0, 0, kLow, {1, 1}}));
}

TEST(Acceptor, ASlotThatIsOutbidFailsAlone) {
  Acceptor acceptor(4);
  acceptor.prepare(0, kFirstSlot, kHigh);
  const std::vector<Vote> votes{{0, 0, kLow, {1, 1}}, {0, 1, kLow, {2, 2}}};
  const VoteReply reply = acceptor.accept(0, votes);
  EXPECT_EQ(reply.outbid, std::vector<Slot>{0});
  EXPECT_EQ(reply.promised_round, kHigh.round);
  EXPECT_EQ(acceptor.vote_at(0, 0), nullptr);
  EXPECT_NE(acceptor.vote_at(0, 1), nullptr);
}

TEST(Acceptor, ItsWindowFollowsTheOldestUnpublishedStep) {
  Acceptor acceptor(4);
  EXPECT_EQ(acceptor.prepare(4, kFirstSlot, kLow).verdict, Verdict::kTooFarAhead);
  acceptor.advance(1);
  EXPECT_EQ(acceptor.prepare(4, kFirstSlot, kLow).verdict, Verdict::kYes);
  EXPECT_EQ(acceptor.prepare(0, kFirstSlot, kLow).verdict, Verdict::kPublished);
  acceptor.seal();
  EXPECT_EQ(acceptor.prepare(1, kFirstSlot, kLow).verdict, Verdict::kSealed);
}

}  // namespace
}  // namespace tp
