#include "common/async/semaphore.hpp"

#include <gmock/gmock.h>

#include "common/net/event_loop.hpp"

namespace tp {
namespace {

Task<> hold(Loop& loop, Semaphore& semaphore, Duration time, int name, std::vector<int>& events) {
  const Semaphore::Permit permit = co_await semaphore.take();
  events.push_back(name);
  co_await sleep(loop, time);
  events.push_back(-name);
}

Task<> stop_in_turn(EventLoop& loop, Semaphore& semaphore) {
  const Semaphore::Permit permit = co_await semaphore.take();
  loop.stop();
}

TEST(Semaphore, GoInOrderAndSurviveAbandonedTasks) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  Semaphore semaphore(*loop, 1);
  std::vector<int> events;
  auto abandoned = std::make_unique<Scope>();
  abandoned->spawn(hold(*loop, semaphore, 1h, 1, events));
  abandoned->spawn(hold(*loop, semaphore, 1h, 2, events));
  Scope scope;
  scope.spawn(hold(*loop, semaphore, 2ms, 3, events));
  scope.spawn(hold(*loop, semaphore, 1ms, 4, events));
  scope.spawn(stop_in_turn(*loop, semaphore));
  abandoned.reset();
  loop->run();
  EXPECT_THAT(events, testing::ElementsAre(1, 3, -3, 4, -4));
}

}  // namespace
}  // namespace tp
