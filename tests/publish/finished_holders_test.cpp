#include "helper/publish/finished_holders.hpp"

#include <gmock/gmock.h>

namespace tp {
namespace {

using ::testing::Each;
using ::testing::Field;
using ::testing::IsEmpty;
using ::testing::Lt;
using ::testing::SizeIs;

class AFillingStep : public ::testing::Test {
 protected:
  void save(uint64_t holder, size_t blocks) {
    for (size_t i = 0; i < blocks; ++i)
      votes.push_back(
          {.slot = static_cast<Slot>(votes.size()), .holders = {Incarnation{holder}, Incarnation{99}}});
  }

  std::vector<Vote> votes;
  FinishedHolders holders{20};
};

TEST_F(AFillingStep, IsWrittenOnceAfterALull) {
  save(1, 20);
  save(2, 20);
  EXPECT_THAT(holders.take(votes), IsEmpty());
  EXPECT_THAT(holders.take(votes), SizeIs(40));
  EXPECT_THAT(holders.take(votes), IsEmpty());
  EXPECT_THAT(holders.rest(votes), IsEmpty());
}

TEST_F(AFillingStep, LeavesAHolderThatStillGetsBlocks) {
  save(1, 25);
  save(2, 5);
  holders.take(votes);
  save(2, 1);
  const std::vector<const Vote*> taken = holders.take(votes);
  EXPECT_THAT(taken, SizeIs(25));
  EXPECT_THAT(taken, Each(Field(&Vote::slot, Lt(25))));
  EXPECT_THAT(holders.rest(votes), SizeIs(6));
}

TEST_F(AFillingStep, WaitsWhileNearlyAllBlocksAreWithSuchHolders) {
  save(1, 25);
  save(2, 175);
  holders.take(votes);
  save(2, 1);
  EXPECT_THAT(holders.take(votes), IsEmpty());
  EXPECT_THAT(holders.take(votes), SizeIs(201));
}

TEST_F(AFillingStep, LeavesTooFewBlocksUntilMoreHaveCome) {
  save(1, 19);
  holders.take(votes);
  EXPECT_THAT(holders.take(votes), IsEmpty());
  save(1, 1);
  EXPECT_THAT(holders.take(votes), IsEmpty());
  EXPECT_THAT(holders.take(votes), SizeIs(20));
}

TEST_F(AFillingStep, LeavesHoldersWithTooFewBlocksForAFile) {
  for (uint64_t holder = 1; holder < 60; ++holder) save(holder, 3);
  holders.take(votes);
  EXPECT_THAT(holders.take(votes), IsEmpty());
}

TEST_F(AFillingStep, DoesNotTakeAsManyNewBlocksForALull) {
  save(1, 20);
  holders.take(votes);
  ASSERT_THAT(holders.take(votes), SizeIs(20));
  save(1, 20);
  EXPECT_THAT(holders.take(votes), IsEmpty());
  EXPECT_THAT(holders.take(votes), SizeIs(20));
}

}  // namespace
}  // namespace tp
