#include "helper/core/work_queue.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "common/net/event_loop.hpp"

namespace tp {
namespace {

class WorkQueueTest : public testing::Test {
 protected:
  WorkQueue::Ticket& join(std::function<bool()> is_urgent) {
    return tickets.emplace_back(queue, called, std::move(is_urgent));
  }
  [[nodiscard]] auto permits() const {
    return std::ranges::count_if(tickets, &WorkQueue::Ticket::has_permit);
  }

  std::unique_ptr<EventLoop> loop = EventLoop::create();
  Bell called{*loop};
  WorkQueue queue{*loop, 1, 2};
  std::list<WorkQueue::Ticket> tickets;
};

TEST_F(WorkQueueTest, IsBoundedAndUrgentWorkPassesTheRest) {
  for (int i = 0; i < 1000; ++i) join([] { return false; });
  EXPECT_EQ(permits(), 2);
  EXPECT_TRUE(join([] { return true; }).has_permit());
  EXPECT_FALSE(join([] { return true; }).has_permit());
  tickets.pop_front();
  EXPECT_TRUE(std::next(tickets.begin())->has_permit());
  EXPECT_EQ(permits(), 3);
}

TEST_F(WorkQueueTest, WorkThatBecomesUrgentWhileItWaitsGetsATurn) {
  for (int i = 0; i < 10; ++i) join([] { return false; });
  bool urgent = false;
  const Bell own(*loop);
  const WorkQueue::Ticket last(queue, own, [&] { return urgent; });
  urgent = true;
  const auto wait = [&]() -> Task<> {
    co_await own.within(30s);
    loop->stop();
  };
  Scope scope;
  scope.spawn(wait());
  loop->run();
  EXPECT_TRUE(last.has_permit());
  EXPECT_EQ(permits(), 2);
}

}  // namespace
}  // namespace tp
