#include "helper/ledger/life.hpp"

#include <gtest/gtest.h>

namespace tp {
namespace {

using namespace copy_event;  // NOLINT(google-build-using-namespace)

Epoch epoch_of(uint64_t number, uint64_t id) {
  return {.number = number, .follows = number - 1, .id = ConfigId{id}};
}
Ballot ballot_of(uint64_t round) { return {round, Incarnation{1}, 1}; }

class CopyLifeTest : public testing::Test {
 protected:
  CopyStage after(const CopyEvent& event) {
    advance_life(life, own, event);
    return life.stage;
  }

  const Epoch own = epoch_of(5, 50);
  CopyLife life;
};

TEST_F(CopyLifeTest, VotesOnlyBetweenItsDecisionAndItsSeal) {
  EXPECT_EQ(after(Learned{epoch_of(4, 40)}), CopyStage::kOffered);
  EXPECT_EQ(after(Learned{own}), CopyStage::kVoting);
  EXPECT_EQ(after(Promise{ballot_of(1)}), CopyStage::kSealed);
  EXPECT_EQ(after(Learned{own}), CopyStage::kSealed);
}

TEST_F(CopyLifeTest, NeverVotesAfterARestart) {
  EXPECT_EQ(after(Stopped{}), CopyStage::kStranded);
  EXPECT_EQ(after(Learned{own}), CopyStage::kSealed);
}

TEST_F(CopyLifeTest, GoesWhenARivalHasWon) { EXPECT_EQ(after(Learned{epoch_of(5, 51)}), CopyStage::kGone); }

TEST_F(CopyLifeTest, LeavesATombstoneIfItMayHaveWon) {
  EXPECT_EQ(after(Learned{epoch_of(7, 70)}), CopyStage::kRetired);
  EXPECT_EQ(life.head->number, 7);
  EXPECT_EQ(advance_life(life, own, Nominee{ballot_of(9), epoch_of(6, 60)}), CopyEffect::kRefused);
  EXPECT_EQ(after(Released{}), CopyStage::kGone);
}

TEST_F(CopyLifeTest, AcceptsNoLowerBallotAndNoOtherEpochsSuccessor) {
  after(Promise{ballot_of(2)});
  EXPECT_EQ(advance_life(life, own, Nominee{ballot_of(1), epoch_of(6, 60)}), CopyEffect::kRefused);
  EXPECT_EQ(advance_life(life, own, Nominee{ballot_of(3), epoch_of(7, 70)}), CopyEffect::kRefused);
  EXPECT_EQ(advance_life(life, own, Nominee{ballot_of(3), epoch_of(6, 61)}), CopyEffect::kChanged);
  after(Promise{ballot_of(2)});
  EXPECT_EQ(life.promised, ballot_of(3));
}

TEST_F(CopyLifeTest, LetsNoDriverThatHasNotHeardItReplaceWhatItHasAccepted) {
  EXPECT_EQ(advance_life(life, own, Nominee{ballot_of(1), epoch_of(6, 60), false}), CopyEffect::kChanged);
  EXPECT_EQ(advance_life(life, own, Nominee{ballot_of(2), epoch_of(6, 61), false}), CopyEffect::kRefused);
  EXPECT_EQ(advance_life(life, own, Nominee{ballot_of(2), epoch_of(6, 60), false}), CopyEffect::kChanged);
}

TEST_F(CopyLifeTest, IsReadBackAlikeInAnyOrder) {
  after(Nominee{ballot_of(1), epoch_of(6, 60)});
  const CopyLife earlier = life;
  after(Nominee{ballot_of(2), epoch_of(6, 61)});
  for (auto [first, second] : {std::pair(earlier, life), std::pair(life, earlier)}) {
    join_lives(first, second);
    EXPECT_EQ(first.promised, ballot_of(2));
    EXPECT_EQ(first.accepted->epoch.id, ConfigId{61});
  }
}

}  // namespace
}  // namespace tp
