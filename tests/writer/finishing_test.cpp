// How long a finish() waits, on a clock that the test moves.
#include <gtest/gtest.h>

#include "rank/writer/watch.hpp"

namespace tp {
namespace {

class Finishing : public testing::Test {
 protected:
  Finishing() {
    answer({});
    watch.took({0, 0});
    watch.leave({.last = 0}, now);
  }

  void answer(const Result<RunProgress>& progress) {
    now += 1s;
    std::ignore = watch.answered(watch.question(), progress, now);
  }

  void answer_for(Duration time, const Result<RunProgress>& progress) {
    for (const Instant end = now + time; now < end && !watch.settled();) answer(progress);
  }

  const RunProgress complete{.incomplete = 1, .has_open_steps = true, .last = 0, .end = 1};
  const Declaration declaration{.id = {"jet", "r"}, .writers = 2};
  Instant now;
  Watch watch{declaration, {.run = "r"}, std::make_shared<Attendance>(), 0, now};
};

TEST_F(Finishing, WaitsForTheCloseThroughAnyOutage) {
  answer_for(1h, complete);
  answer_for(1h, fail(Code::kTimeout, "no answer"));
  answer_for(1h, RunProgress{.state = RunProgress::State::kFinished, .end = 1, .is_closing = true});
  EXPECT_FALSE(watch.settled());
  EXPECT_FALSE(watch.take_notices().empty());
  answer(RunProgress{.state = RunProgress::State::kFinished, .end = 1});
  EXPECT_TRUE(watch.settled() && watch.take_failure());
}

TEST_F(Finishing, WaitsForNoPeer) {
  answer(RunProgress{.has_open_steps = true, .last = 0, .end = 1});
  EXPECT_TRUE(watch.settled());
}

TEST_F(Finishing, DoesNotWaitForALostBlockToBeSentAgain) {
  RunProgress lost = complete;
  lost.problem_rests = true;
  answer_for(1min, lost);
  EXPECT_TRUE(watch.settled());
}

TEST_F(Finishing, ACloseThatFollowsItsTimeoutDoesNotWaitOn) {
  answer_for(1h, complete);
  watch.leave({}, now);
  answer(complete);
  EXPECT_TRUE(watch.settled());
}

}  // namespace
}  // namespace tp
