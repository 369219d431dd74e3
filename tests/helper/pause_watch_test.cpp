#include "helper/core/pause_watch.hpp"

#include <gtest/gtest.h>

namespace tp {
namespace {

// Its one timer fires only when it is told to run.
class StoppableLoop final : public Loop {
 public:
  Instant now() override { return time; }
  int64_t unix_ms() override { return 0; }
  uint64_t random() override { return 0; }
  void post(std::function<void()> work) override { work(); }
  TimerId at(Instant when, std::function<void()> work) override {
    due_ = when;
    work_ = std::move(work);
    return 1;
  }
  void cancel(TimerId /*timer*/) override {}
  void run_for(Duration span) {
    for (const Instant end = time + span; time < end; time += 10ms) {
      if (time >= due_) std::exchange(work_, nullptr)();
    }
  }

  Instant time;

 private:
  Instant due_ = Instant::max();
  std::function<void()> work_;
};

TEST(PauseWatching, RefusesOnlyJustAfterAPause) {
  StoppableLoop loop;
  const PauseWatch pauses(loop);
  loop.run_for(10s);
  EXPECT_TRUE(pauses.check());
  loop.time += 4s;
  EXPECT_FALSE(pauses.check());  // Messages come before timers.
  loop.run_for(100ms);
  EXPECT_FALSE(pauses.check());
  loop.run_for(1s);
  EXPECT_TRUE(pauses.check());
}

}  // namespace
}  // namespace tp
