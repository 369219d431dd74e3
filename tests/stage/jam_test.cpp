#include "stage/jam.hpp"

#include <gtest/gtest.h>

namespace tp {
namespace {

constexpr Instant kStart{1h};

TEST(Jam, ALateRoundHoldsUntilAQuorumAnswersPromptly) {
  Jam jam;
  EXPECT_FALSE(jam.holds());
  EXPECT_TRUE(jam.note_late_round(kStart));
  EXPECT_FALSE(jam.note_late_round(kStart + 10ms));
  jam.note_poll(kStart + 200ms, 200ms);
  EXPECT_TRUE(jam.holds());
  EXPECT_TRUE(jam.is_late(kStart + 200ms));
  jam.note_poll(kStart + 500ms, 20ms);
  EXPECT_FALSE(jam.holds());
  EXPECT_FALSE(jam.is_late(kStart + 500ms));
  EXPECT_TRUE(jam.note_late_round(kStart + 900ms));
}

TEST(Jam, IsSharedOnlyOnAnotherHelpersRecentWord) {
  Jam jam;
  jam.note_word(kStart, true);
  EXPECT_FALSE(jam.is_shared(kStart));
  jam.note_late_round(kStart);
  EXPECT_TRUE(jam.is_shared(kStart + 1s));
  jam.note_word(kStart + 2s, false);
  EXPECT_FALSE(jam.is_shared(kStart + 4s));
}

TEST(Jam, AHelperThatAloneIsLateStopsHoldingForAWhile) {
  Jam jam;
  jam.note_late_round(kStart);
  for (int denials = 0; denials < 8; ++denials) {
    jam.note_poll(kStart + 1s, 400ms);
    EXPECT_TRUE(jam.holds());
    jam.note_word(kStart + 1s, false);
  }
  jam.note_poll(kStart + 1s, 400ms);
  EXPECT_FALSE(jam.holds());
  EXPECT_TRUE(jam.is_alone(kStart + 1s));
  EXPECT_FALSE(jam.note_late_round(kStart + 2s));
  EXPECT_TRUE(jam.note_late_round(kStart + 4s));
}

TEST(Jam, APoolWhoseLinksAreAlwaysSlowIsNotHeldForEver) {
  Jam jam;
  jam.note_late_round(kStart);
  Instant now = kStart;
  while (jam.holds() && now < kStart + 1h) {
    now += 1s;
    jam.note_word(now, true);
    jam.note_poll(now, 400ms);
  }
  EXPECT_EQ(now - kStart, 31s);
  EXPECT_FALSE(jam.is_alone(now));
}

}  // namespace
}  // namespace tp
