#include "rank/client/history.hpp"

#include <gmock/gmock.h>

#include "format/samples.hpp"

namespace tp {
namespace {

OutgoingBlock block_with(std::string_view values, StepIndex step = 3, Slot slot = 0) {
  return {.step = step, .slot = slot, .digest = digest_of(bytes_of(values))};
}

class RankHistory : public testing::Test {
 protected:
  // What the user is told if the pool says nothing.
  [[nodiscard]] Result<SendReport> answer(const OutgoingBlock& block) {
    return history.without_verdict(sample_declaration(), block, "silence");
  }
  void commit(const OutgoingBlock& block) { std::ignore = history.begin_commit(block); }

  History history;
  const OutgoingBlock first = block_with("first");
  const OutgoingBlock other = block_with("other");
};

TEST_F(RankHistory, ABlockThatWasInDoubtBeforeTheVotesWereKnownIsNeverBusy) {
  const Declaration declaration = sample_declaration();
  history.await_votes();
  EXPECT_EQ(answer(first)->outcome, Outcome::kInDoubt);
  history.note_votes(declaration, {});
  EXPECT_EQ(answer(first)->outcome, Outcome::kInDoubt);
  EXPECT_EQ(answer(block_with("first", 4))->outcome, Outcome::kBusy);
}

TEST_F(RankHistory, ABlockThatWasNeverCommittedIsBusy) {
  commit(block_with("first", 3, 1));
  commit(block_with("first", 4, 0));
  EXPECT_TRUE(history.may_refuse(first));
  EXPECT_EQ(answer(first).value().outcome, Outcome::kBusy);
  EXPECT_EQ(answer(first).value().reason, "silence");
}

TEST_F(RankHistory, NoBlockOfAStepThatWasWrittenBeforeItOpenedTheRunIsBusy) {
  history.note_written_before(4);
  EXPECT_EQ(answer(first).value().outcome, Outcome::kInDoubt);
  EXPECT_EQ(answer(block_with("first", 4)).value().outcome, Outcome::kBusy);
}

TEST_F(RankHistory, AfterACommitNoValuesOfTheBlockAreBusy) {
  commit(first);
  for (const OutgoingBlock& block : {first, other}) {
    EXPECT_FALSE(history.may_refuse(block));
    EXPECT_EQ(answer(block).value().outcome, Outcome::kInDoubt);
  }
}

TEST_F(RankHistory, SavedValuesStaySavedAndOthersConflict) {
  commit(first);
  history.note_saved(first);
  EXPECT_EQ(answer(first).value().outcome, Outcome::kSaved);
  ASSERT_FALSE(answer(other));
  EXPECT_EQ(answer(other).error().code, Code::kConflict);
}

TEST_F(RankHistory, RejectedValuesConflictAndLeaveOthersInDoubt) {
  commit(first);
  history.note_rejected(first);
  ASSERT_FALSE(answer(first));
  EXPECT_EQ(answer(first).error().code, Code::kConflict);
  EXPECT_EQ(answer(other).value().outcome, Outcome::kInDoubt);
}

TEST_F(RankHistory, ACommitIsInProgressUntilTheLastCallEnds) {
  EXPECT_FALSE(history.is_committing(first));
  std::shared_ptr<void> one = history.begin_commit(first);
  std::shared_ptr<void> two = history.begin_commit(other);
  one.reset();
  EXPECT_TRUE(history.is_committing(first));
  two.reset();
  EXPECT_FALSE(history.is_committing(first));
}

TEST_F(RankHistory, APublishedStepIsForgottenButNeverBusy) {
  const OutgoingBlock later = block_with("first", 4);
  history.note_saved(first);
  history.note_saved(later);
  history.note_published(4);
  history.note_published(2);
  EXPECT_EQ(history.published(), 4);
  EXPECT_FALSE(history.may_refuse(first));
  EXPECT_EQ(answer(first).value().outcome, Outcome::kInDoubt);
  EXPECT_EQ(answer(later).value().outcome, Outcome::kSaved);
}

}  // namespace
}  // namespace tp
