#include "helper/stage/credit.hpp"

#include <gmock/gmock.h>

#include "support/manual_loop.hpp"

namespace tp {
namespace {

using testing::ElementsAre;

class FullWindow : public testing::Test {
 protected:
  FullWindow() { credit.ask(1, large(kLeastCredit)); }
  Credit::Request large(uint64_t bytes) {
    return {.run = {"large", "0"}, .step_bytes = 1e10, .since = loop.now(), .bytes = bytes};
  }

  test::ManualLoop loop;
  std::vector<uint64_t> granted;
  std::vector<uint64_t> refused;
  bool takes_raw = true;
  Credit credit{loop,
                {[this](uint64_t id) { granted.push_back(id); },
                 [this](uint64_t id, Duration busy_for) {
                   EXPECT_GT(busy_for, 0ms);
                   refused.push_back(id);
                 },
                 [this] { return takes_raw; }}};
};

TEST_F(FullWindow, BytesCountUntilTheyAreSyncedAndThenWidenIt) {
  for (const uint64_t id : {2, 3}) credit.ask(id, large(kLeastCredit));
  credit.note_arrived(1);
  EXPECT_THAT(granted, ElementsAre(1));
  credit.note_synced(1);
  EXPECT_THAT(granted, ElementsAre(1, 2, 3));
}

TEST_F(FullWindow, ARequestIsHeldOnlyBrieflyAndAQueueOnlyIfItIsShort) {
  for (uint64_t id = 2; id < 12; ++id) credit.ask(id, large(kLeastCredit));
  EXPECT_THAT(credit.waiting(), testing::AllOf(testing::Gt(0), testing::Lt(5)));
  loop.run_for(kLongestHold);
  EXPECT_EQ(refused.size(), 10);
}

TEST_F(FullWindow, UnusedCreditLapsesButThatOfBytesOnTheDiskDoesNot) {
  loop.run_for(kCreditLife);
  credit.ask(2, large(kLeastCredit));
  credit.note_arrived(2);
  loop.run_for(10 * kCreditLife);
  credit.ask(3, large(1));
  EXPECT_THAT(granted, ElementsAre(1, 2));
  EXPECT_THAT(refused, ElementsAre(3));
}

TEST_F(FullWindow, ItIsPressedOnlyIfPiecesAreOnTheirWayMostOfTheTime) {
  credit.drop(1);
  uint64_t id = 1;
  const auto is_pressed_after = [&](Duration transfer, Duration pause) {
    for (int piece = 0; piece < 20; ++piece) {
      credit.ask(++id, large(1));
      loop.run_for(transfer);
      credit.note_synced(id);
      loop.run_for(pause);
    }
    EXPECT_TRUE(credit.is_busy());
    return credit.is_pressed();
  };
  EXPECT_FALSE(is_pressed_after(10ms, 30ms));
  EXPECT_TRUE(is_pressed_after(30ms, 10ms));
  EXPECT_FALSE(is_pressed_after(10ms, 30ms));
}

TEST_F(FullWindow, AHelpersCopyGoesFirstAndRawBlocksWaitForTheCopier) {
  Credit::Request raw = large(1);
  raw.is_raw = true;
  takes_raw = false;
  credit.ask(2, raw);
  credit.ask(3, large(1));
  credit.ask(4, {.bytes = 1, .goes_first = true});
  credit.drop(1);
  EXPECT_THAT(granted, ElementsAre(1, 4, 3));
  takes_raw = true;
  credit.pump();
  EXPECT_THAT(granted, ElementsAre(1, 4, 3, 2));
}

TEST_F(FullWindow, SmallRunsPassItWithinBoundsAndTakeNoneOfIt) {
  credit.note_arrived(1);
  loop.run_for(10 * kCreditLife);
  for (const uint64_t id : {2, 3})
    credit.ask(id, {.run = {"small", "0"}, .step_bytes = 2.0 * kPieceBytes, .bytes = kPieceBytes});
  EXPECT_THAT(refused, ElementsAre(3));
  credit.drop(1);
  credit.ask(4, large(kLeastCredit - 1));
  credit.ask(5, large(1));
  EXPECT_THAT(granted, ElementsAre(1, 2, 4, 5));
}

TEST_F(FullWindow, AUserWhoHasBeenOvertakenPassesItWithinBounds) {
  credit.note_arrived(1);
  loop.run_for(2 * kCreditLife);
  credit.ask(2, large(kPieceBytes));
  for (const uint64_t id : {3, 4})
    credit.ask(id, {.run = {"other", "0"}, .step_bytes = 1e9, .bytes = kPieceBytes, .user = "bo"});
  EXPECT_THAT(granted, ElementsAre(1, 3));
  EXPECT_THAT(refused, ElementsAre(2, 4));
}

}  // namespace
}  // namespace tp
