#include "common/protocol/window.hpp"

#include <gtest/gtest.h>

namespace tp {
namespace {

constexpr Instant kFirstSample = Instant() + 1h;

TEST(Window, DoublesEachRoundTripAndFallsBackWhenIdle) {
  Window window(100);
  Instant now = kFirstSample;
  for (const uint64_t expected : {100, 200, 400, 800}) {
    ASSERT_EQ(window.limit(now), expected);
    window.note_delivered(now += 10ms, expected, 10ms);
  }
  EXPECT_EQ(window.limit(now + window.horizon() + 1ms), 100);
}

TEST(Window, HoldsWhatALinkDeliversInTheHorizon) {
  for (const Duration latency : {Duration(1ms), Duration(120ms)}) {
    Window window(0);
    Instant now = kFirstSample;
    for (int i = 0; i < 2000; ++i) window.note_delivered(now += 1ms, 1, latency);
    EXPECT_NEAR(window.limit(now), to_ms(2 * latency + kQueueSlack), 1);
  }
}

TEST(Window, AFloorThatBuildsALongQueueShrinksAndGrowsBack) {
  Window window(kLeastCredit);
  window.note_delivered(kFirstSample, 1, 5ms);
  window.note_delivered(kFirstSample + 500ms, kLeastCredit, 500ms);
  EXPECT_EQ(window.limit(kFirstSample + 1s), kPieceBytes);
  window.note_delivered(kFirstSample + 1s, 10 * kLeastCredit, 5ms);
  EXPECT_EQ(window.limit(kFirstSample + 2s), kLeastCredit);
}

TEST(Window, TakesAQueueForDistanceOnlyInTheSecondBurstThatShowsIt) {
  Window window(0);
  window.note_delivered(kFirstSample, 1, 5ms);
  const Duration near = window.horizon();
  window.note_delivered(kFirstSample + 10ms, 1, 300ms);
  window.note_delivered(kFirstSample + 10s, 1, 300ms);
  EXPECT_EQ(window.horizon(), near);
  window.note_delivered(kFirstSample + 20s, 1, 300ms);
  EXPECT_EQ(window.horizon(), 600ms + kQueueSlack);
}

}  // namespace
}  // namespace tp
