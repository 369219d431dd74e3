#include "ledger/rules.hpp"

#include <gtest/gtest.h>

#include "ledger/acceptor.hpp"

namespace tp {
namespace {

constexpr Ballot kLow{1, Incarnation{1}, 1};
constexpr Ballot kHigh{2, Incarnation{1}, 2};

// One letter for each member: intact, restarted, wiped, forgotten, or '-' for no answer.
MemberStates answers(std::string_view letters) {
  MemberStates states;
  for (const char letter : letters) {
    const size_t standing = std::string_view("irwf").find(letter);
    states.emplace_back();
    if (letter != '-') states.back() = LedgerState{.standing = static_cast<Standing>(standing)};
  }
  return states;
}

TEST(Rules, AHandoverNeedsIntactMembersOrEveryone) {
  for (const char* enough : {"ii-", "iiw", "irr", "rrw", "irf", "rff", "i-", "rw"}) {
    EXPECT_TRUE(may_hand_over(answers(enough))) << enough;
  }
  for (const char* too_few : {"i--", "ir-", "rr-", "iww", "iwf", "r-", "ww"}) {
    EXPECT_FALSE(may_hand_over(answers(too_few))) << too_few;
  }
}

TEST(Rules, AVoteIsChosenOnlyWhenTwoMembersHaveSyncedOneBallot) {
  const auto merged = [](Vote a, Vote b) {
    return merge_states({LedgerState{.votes = {std::move(a)}}, LedgerState{.votes = {std::move(b)}}})
        .votes.at(0);
  };
  EXPECT_TRUE(merged({0, 0, kLow, {1, 1}, {}, true}, {0, 0, kLow, {1, 1}, {}, true}).synced);
  EXPECT_FALSE(merged({0, 0, kLow, {1, 1}, {}, true}, {0, 0, kLow, {1, 1}, {}, false}).synced);
  const Vote highest = merged({0, 0, kLow, {1, 1}, {}, true}, {0, 0, kHigh, {2, 2}, {}, true});
  EXPECT_FALSE(highest.synced);
  EXPECT_EQ(highest.digest, (Digest{2, 2}));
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
