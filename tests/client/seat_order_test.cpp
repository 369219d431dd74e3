#include "rank/client/seat_order.hpp"

#include "common/format/part_builder.hpp"
#include "format/expect.hpp"
#include "rank/client/outgoing_part.hpp"

namespace tp {
namespace {

class OneSeat : public testing::Test {
 protected:
  static OutgoingBlock part(StepIndex step, int64_t number) {
    return outgoing_part(must(build_part({.step = step, .number = number}, {})));
  }
  static OutgoingBlock ending(StepIndex step, int64_t number) {
    Record last = must(build_part({.step = step, .number = number, .n = 1}, {}));
    make_ending(last, std::array{part(step, number).digest}, {});
    return outgoing_part(last);
  }

  const Staged staged{Binding(), {Incarnation{5}, Incarnation{6}}, 77};
  const Error conflict{Code::kConflict, "other contents"};
  SeatOrder order;
};

TEST_F(OneSeat, AnEndingWaitsForItsOwnParts) {
  order.note_part(part(0, 9), staged, {});  // Of an attempt that was abandoned.
  EXPECT_TRUE(fails_with(order.record_to_stage(ending(0, 10)), Code::kUnavailable));
  order.note_part(part(0, 10), staged, {});
  const Record record = must(decode_record(join(must(order.record_to_stage(ending(0, 10))))));
  EXPECT_EQ(record.header.digest, ending(0, 10).digest);
  EXPECT_THAT(record.header.part->earlier.at(0).holders, testing::ElementsAre(5, 6));
  EXPECT_EQ(record.header.part->earlier.at(0).signature, 77);
}

TEST_F(OneSeat, AnEndingIsNotStagedIfAClosedRunRefusedItsPart) {
  order.note_part(part(0, 10), {}, {});
  EXPECT_TRUE(fails_with(order.record_to_stage(ending(0, 10)), Code::kClosed));
}

TEST_F(OneSeat, AnEndingThatWasUnderWayAtARefusalNeverGetsItsTurn) {
  order.begin_attempt(ending(2, 30));
  order.note_refused(ending(0, 10), conflict);
  order.note_place(0, {1, 5});
  order.note_saved(ending(1, 10));
  EXPECT_TRUE(fails_with(order.check_turn(ending(2, 30)), Code::kConflict));
  order.begin_attempt(ending(2, 20));
  must(order.check_turn(ending(2, 20)));
}

TEST_F(OneSeat, EndingsGoInTurnWithRisingNumbers) {
  order.note_place(0, {2, 20});
  must(order.check_turn(ending(0, 10)));
  EXPECT_TRUE(fails_with(order.check_turn(ending(2, 20)), Code::kInvalid, "must rise"));
  EXPECT_TRUE(fails_with(order.check_turn(ending(3, 40)), Code::kUnavailable));
  order.note_saved(ending(2, 30));
  order.note_place(0, {2, 20});  // An answer that was on its way.
  must(order.check_turn(ending(3, 40)));
}

TEST_F(OneSeat, OnlyAConflictOfANewStepStopsLaterOnes) {
  order.note_place(0, {1, 10});
  order.note_refused(ending(0, 10), conflict);
  EXPECT_TRUE(fails_with(order.check_turn(ending(2, 30)), Code::kUnavailable));
  order.note_refused(ending(1, 20), conflict);
  EXPECT_TRUE(fails_with(order.check_turn(ending(2, 30)), Code::kConflict, "other contents"));
  order.note_place(0, {2, 25});
  must(order.check_turn(ending(2, 30)));
}

TEST_F(OneSeat, AConflictThatComesBeforeItsTurnStopsLaterOnesUntilItsStepIsSentAgain) {
  order.note_place(0, {1, 10});
  order.note_refused(ending(2, 30), conflict);
  order.note_saved(ending(1, 20));
  EXPECT_TRUE(fails_with(order.check_turn(ending(3, 40)), Code::kConflict, "other contents"));
  order.begin_attempt(ending(2, 30));
  EXPECT_TRUE(fails_with(order.check_turn(ending(3, 40)), Code::kUnavailable));
}

}  // namespace
}  // namespace tp
