#include "common/async/turns.hpp"

#include <gmock/gmock.h>

#include "common/net/event_loop.hpp"

namespace tp {
namespace {

Task<> hold(Loop& loop, Turns& turns, Duration time, int name, std::vector<int>& events) {
  const Turns::Turn turn = co_await turns.take();
  events.push_back(name);
  co_await sleep(loop, time);
  events.push_back(-name);
}

Task<> stop_in_turn(EventLoop& loop, Turns& turns) {
  const Turns::Turn turn = co_await turns.take();
  loop.stop();
}

TEST(Turns, GoInOrderAndSurviveAbandonedTasks) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  Turns turns(*loop, 1);
  std::vector<int> events;
  auto abandoned = std::make_unique<Scope>();
  abandoned->spawn(hold(*loop, turns, 1h, 1, events));
  abandoned->spawn(hold(*loop, turns, 1h, 2, events));
  Scope scope;
  scope.spawn(hold(*loop, turns, 2ms, 3, events));
  scope.spawn(hold(*loop, turns, 1ms, 4, events));
  scope.spawn(stop_in_turn(*loop, turns));
  abandoned.reset();
  loop->run();
  EXPECT_THAT(events, testing::ElementsAre(1, 3, -3, 4, -4));
}

}  // namespace
}  // namespace tp
