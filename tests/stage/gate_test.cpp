#include "stage/gate.hpp"

#include <gmock/gmock.h>

namespace tp {
namespace {

// Its time moves only in pass().
class StillLoop final : public Loop {
 public:
  Instant now() override { return now_; }
  int64_t unix_ms() override { return 0; }
  uint64_t random() override { return 50; }  // The middle of a rest's range.
  void post(std::function<void()> work) override { at(now_, std::move(work)); }
  TimerId at(Instant when, std::function<void()> work) override {
    timers_.emplace(std::pair(when, ++last_timer_), std::move(work));
    return last_timer_;
  }
  void cancel(TimerId timer) override {
    std::erase_if(timers_, [timer](const auto& entry) { return entry.first.second == timer; });
  }

  void pass(Duration time) {
    const Instant end = now_ + time;
    while (!timers_.empty() && timers_.begin()->first.first <= end) {
      const auto timer = timers_.extract(timers_.begin());
      now_ = std::max(now_, timer.key().first);
      timer.mapped()();
    }
    now_ = end;
  }

 private:
  Instant now_ = Instant() + 1h;
  TimerId last_timer_ = 0;
  std::map<std::pair<Instant, TimerId>, std::function<void()>> timers_;
};

class GateTest : public testing::Test {
 protected:
  // Offers a block from `machine`, and gives its permit once that has come.
  Gate::Permit granted(uint64_t machine) {
    std::optional<Gate::Permit> given;
    gate.enter(
        {.machine = machine, .bytes = 256 << 10, .hold = 1min, .grant = [&given](const Gate::Permit& permit) {
           given = permit;
         }});
    while (!given) loop.pass(1ms);
    return *given;
  }
  int64_t ms_until_granted(uint64_t machine) {
    const Instant asked = loop.now();
    return to_ms(granted(machine).given - asked);
  }

  StillLoop loop;
  Gate gate{loop, [] { return false; }, [] { return size_t{80}; }};
};

TEST_F(GateTest, AQuickTransferIsFollowedByNoRest) {
  const Gate::Permit permit = granted(1);
  loop.pass(300ms);
  gate.release(permit);
  EXPECT_EQ(ms_until_granted(1), 0);
}

TEST_F(GateTest, ASlowTransferRestsOnlyItsOwnMachine) {
  const Gate::Permit permit = granted(1);
  loop.pass(500ms);
  gate.release(permit);
  EXPECT_EQ(ms_until_granted(2), 0);
  EXPECT_EQ(ms_until_granted(1), 800);
}

TEST_F(GateTest, ItTellsWhoseOfferIsLastAndWhetherThatMachineRests) {
  gate.take_back(granted(7));
  gate.enter({.machine = 7, .bytes = 256 << 10, .hold = 1min, .grant = [](const Gate::Permit&) {}});
  EXPECT_EQ(gate.last_machine(), 7U);
  EXPECT_TRUE(gate.senders().rests(7));
  EXPECT_FALSE(gate.senders().rests(8));
  loop.pass(1s);
  EXPECT_FALSE(gate.senders().rests(7));
}

TEST_F(GateTest, ALateSoundingDuringARestDoesNotChangeItsEnd) {
  const Gate::Permit first = granted(1);
  const Gate::Permit second = granted(1);
  loop.pass(100ms);
  gate.take_back(first);
  loop.pass(50ms);
  gate.take_back(second);
  EXPECT_EQ(gate.window().grants(), 0U);
  EXPECT_EQ(ms_until_granted(1), 201);
}

TEST_F(GateTest, ASlowTransferThatEndsDuringARestCutsNoLaterRestShort) {
  const Gate::Permit slow = granted(1);
  loop.pass(400ms);
  const Gate::Permit first = granted(1);
  loop.pass(100ms);
  gate.take_back(first);
  gate.release(slow);  // By itself, a rest of 800 ms.
  const Gate::Permit second = granted(1);
  loop.pass(200ms);
  gate.take_back(second);
  EXPECT_EQ(ms_until_granted(1), 1001);
}

}  // namespace
}  // namespace tp
