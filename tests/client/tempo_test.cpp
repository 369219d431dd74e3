#include "client/tempo.hpp"

#include <gtest/gtest.h>

namespace tp {
namespace {

TEST(Tempo, PatienceFollowsTheWholeBurstHoweverManyHelpersShareIt) {
  for (const uint64_t helpers : {64, 512, 1024}) {
    EXPECT_EQ(usual_patience(80'000 / helpers, helpers), kMostUsualPatience) << helpers;
    EXPECT_EQ(usual_patience(2'000 / helpers, helpers), kLeastPatience) << helpers;
  }
}

TEST(Tempo, ALargeRunExpectsCompanyUntilThePoolSaysOtherwise) {
  Tempo tempo;
  tempo.expect_company(2000);
  EXPECT_EQ(tempo.patience(), kMostUsualPatience);
  tempo.expect(2000 / 64, 64);
  for (int i = 0; i < 2; ++i) tempo.note_answer(1ms);
  EXPECT_EQ(tempo.patience(), kLeastPatience);
  EXPECT_EQ(tempo.leisure(), 0ms);
}

TEST(Tempo, SlowAnswersAloneNeverMakeARankTooPatientForOneFault) {
  Tempo tempo;
  for (int i = 0; i < 10; ++i) tempo.note_answer(5s);
  EXPECT_EQ(tempo.patience(), kMostUsualPatience);
}

TEST(Tempo, QuickAnswersDoNotUndoABlocksBackOff) {
  Tempo tempo;
  tempo.note_answer(1ms);
  EXPECT_EQ(tempo.patience_after(0), 150ms);
  EXPECT_EQ(tempo.patience_after(2), 2400ms);
  EXPECT_EQ(tempo.patience_after(100), 8s);
}

TEST(Tempo, LongPatienceOnlyDoubles) {
  Tempo tempo;
  tempo.expect(80'000 / 64, 64);
  EXPECT_EQ(tempo.patience_after(1), 2s);
  EXPECT_EQ(tempo.patience_after(2), 4s);
}

TEST(Tempo, ARankIsCalmUntilASecondHelperHoldsItUp) {
  const Instant start;
  Tempo tempo;
  for (int i = 0; i < 3; ++i) tempo.note_hold_up(start, "a:1");
  EXPECT_TRUE(tempo.is_calm(start + 1s));
  tempo.note_hold_up(start + 30s, "b:1");
  EXPECT_FALSE(tempo.is_calm(start + 31s));
  EXPECT_TRUE(tempo.is_calm(start + 1h));
}

TEST(Tempo, AClearLinkIsJudgedByItsQuickestAnswerOnceThereAreSeveral) {
  Tempo tempo;
  tempo.note_answer(400ms);
  EXPECT_EQ(tempo.clear_round_trip(0), 50ms);
  for (const Duration took : {300ms, 80ms, 90ms, 200ms}) tempo.note_answer(took);
  EXPECT_EQ(tempo.clear_round_trip(10), 130ms);
  EXPECT_EQ(tempo.clear_round_trip(30), 330ms);
}

}  // namespace
}  // namespace tp
