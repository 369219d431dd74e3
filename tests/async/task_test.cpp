#include "common/async/task.hpp"

#include "common/async/inbox.hpp"
#include "net/real_loop.hpp"

namespace tp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class TaskTest : public RealLoopTest {
 protected:
  Task<std::unique_ptr<int>> doubled() { co_return std::make_unique<int>(2 * co_await inbox); }

  Task<> collect(int count, std::shared_ptr<int> /*held*/ = nullptr) {
    while (count-- > 0) {
      const std::unique_ptr<int> item = co_await doubled();
      got.push_back(*item);
    }
  }

  Task<> wait_within(Duration time) {
    const std::optional<int> item = co_await inbox.within(time);
    got.push_back(item.value_or(-1));
  }

  Task<> count_rings() {
    while (true) {
      co_await bell;
      got.push_back(0);
    }
  }

  Task<> nap(Duration time, int mark) {
    co_await sleep(*loop, time);
    got.push_back(mark);
  }

  Inbox<int> inbox{*loop};
  Bell bell{*loop};
  std::vector<int> got;
  std::optional<Scope> scope{std::in_place};
};

TEST_F(TaskTest, StartsOnlyWhenSpawnedAndRunsToItsFirstWait) {
  inbox.push(1);
  Task<> task = collect(2);
  EXPECT_THAT(got, IsEmpty());
  scope->spawn(std::move(task));
  EXPECT_THAT(got, ElementsAre(2));
  EXPECT_EQ(scope->running(), 1);
}

TEST_F(TaskTest, WakesOnALaterTurnAndGetsItemsInOrder) {
  scope->spawn(collect(3));
  for (const int item : {1, 2, 3}) inbox.sink()(item);
  EXPECT_THAT(got, IsEmpty());
  ASSERT_TRUE(run_until([&] { return scope->running() == 0; }));
  EXPECT_THAT(got, ElementsAre(2, 4, 6));
}

TEST_F(TaskTest, ADestroyedScopeAbandonsNestedTasksAndTheirTimers) {
  const auto held = std::make_shared<int>();
  scope->spawn(collect(1, held));
  scope->spawn(nap(1ms, 7));
  inbox.push(1);
  EXPECT_EQ(held.use_count(), 2);
  scope.reset();
  EXPECT_EQ(held.use_count(), 1);
  run_for(5ms);
  EXPECT_THAT(got, IsEmpty());
}

TEST_F(TaskTest, AWaitEndsWithNothingAtItsDeadline) {
  scope->spawn(wait_within(1ms));
  ASSERT_TRUE(run_until([&] { return !got.empty(); }));
  EXPECT_THAT(got, ElementsAre(-1));
}

TEST_F(TaskTest, AnItemThatComesWithTheDeadlineWinsAndWakesOnce) {
  loop->at(loop->now(), [&] { inbox.push(5); });
  scope->spawn(wait_within(0ms));
  run_for(2ms);
  EXPECT_THAT(got, ElementsAre(5));
}

TEST_F(TaskTest, AnEarlierWaitsDeadlineDoesNotEndALaterOne) {
  scope->spawn(wait_within(2ms));
  inbox.push(1);
  ASSERT_TRUE(run_until([&] { return !got.empty(); }));
  scope->spawn(wait_within(1h));
  run_for(5ms);
  EXPECT_THAT(got, ElementsAre(1));
}

TEST_F(TaskTest, RingsWhileBusyCountAsOne) {
  scope->spawn(count_rings());
  for (const size_t expected : {1, 2}) {
    for (int i = 0; i < 3; ++i) bell.ring();
    run_for(1ms);
    EXPECT_EQ(got.size(), expected);
  }
}

TEST_F(TaskTest, OffloadDeliversTheResult) {
  const std::unique_ptr<Workers> workers = loop->workers();
  offload(
      *workers, Lane::kBulk, [] { return 21; }, inbox);
  scope->spawn(collect(1));
  ASSERT_TRUE(run_until([&] { return !got.empty(); }));
  EXPECT_THAT(got, ElementsAre(42));
}

TEST_F(TaskTest, JitterStaysWithinAHalfEitherWay) {
  for (int i = 0; i < 1000; ++i) {
    EXPECT_THAT(jittered(*loop, 10ms).count(),
                testing::AllOf(testing::Ge(5'000'000), testing::Le(15'000'000)));
  }
}

}  // namespace
}  // namespace tp
