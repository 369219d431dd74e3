#include <sys/resource.h>

#include <csignal>
#include <future>
#include <thread>

#include "common/net/reactor.hpp"
#include "net/real_loop.hpp"

namespace tp {
namespace {

using testing::ElementsAre;
using LoopTest = RealLoopTest;

TEST_F(LoopTest, TimersFireInOrderAndNeverEarly) {
  std::vector<int> fired;
  const Instant start = loop->now();
  for (const int ms : {5, 1, 3}) {
    loop->at(start + ms * 1ms, [&, ms] {
      EXPECT_GE(loop->now(), start + ms * 1ms);
      fired.push_back(ms);
    });
  }
  loop->at(Instant::max(), [] { FAIL(); });
  run_for(5ms);
  EXPECT_THAT(fired, ElementsAre(1, 3, 5));
}

TEST_F(LoopTest, AFloodOfDeferredWorkKeepsItsOrderAndLetsOtherWorkPass) {
  auto& reactor = dynamic_cast<net::Reactor&>(*loop);
  std::vector<int> done;
  for (int i = 0; i < 4; ++i) {
    reactor.defer(net::Reactor::Queue::kNew, [&, i] {
      done.push_back(i);
      if (i == 0) reactor.when_polled([&] { done.push_back(-1); });
      std::this_thread::sleep_for(2ms);
    });
  }
  ASSERT_TRUE(run_until([&] { return done.size() == 5; }));
  EXPECT_THAT(done, ElementsAre(0, -1, 1, 2, 3));
}

TEST_F(LoopTest, ATimerThatIsAlreadyDueCanBeCancelled) {
  const Instant when = loop->now();
  Loop::TimerId first = 0;
  Loop::TimerId second = 0;
  int fired = 0;
  first = loop->at(when, [&] {
    loop->cancel(first);
    loop->cancel(second);
    ++fired;
  });
  second = loop->at(when, [&] { ++fired; });
  run_for(1ms);
  EXPECT_EQ(fired, 1);
}

TEST_F(LoopTest, EndlessPostsAndTimersStarveNothing) {
  int posts = 0;
  int timers = 0;
  const std::function<void()> post = [&] { loop->post((++posts, post)); };
  const std::function<void()> timer = [&] { loop->at(Instant(), (++timers, timer)); };
  post();
  timer();
  EXPECT_TRUE(run_until([&] { return posts > 10 && timers > 10; }));
}

TEST_F(LoopTest, OtherThreadsPostInOrderAndStop) {
  int next = 0;
  std::thread other([&] {
    for (int i = 0; i < 20'000; ++i) loop->post([&, i] { EXPECT_EQ(next++, i); });
    loop->post([&] { loop->stop(); });
  });
  loop->run();
  other.join();
  EXPECT_EQ(next, 20'000);

  std::thread([&] { loop->stop(); }).join();
  loop->run();  // A stop that came first counts.
}

TEST_F(LoopTest, ABlockedLaneHoldsUpNoOther) {
  const std::unique_ptr<Workers> workers = loop->workers();
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  int finished = 0;
  const std::thread::id loop_thread = std::this_thread::get_id();
  const auto count = [&] { finished += std::this_thread::get_id() == loop_thread ? 1 : 0; };
  for (const Lane lane : {Lane::kBulk, Lane::kBulk, Lane::kBulk, Lane::kAnalysis, Lane::kControl}) {
    workers->run(
        lane, [released] { released.wait(); }, count);
  }
  workers->run(
      Lane::kControl, [] {}, count);
  EXPECT_TRUE(run_until([&] { return finished == 1; }));
  release.set_value();
  EXPECT_TRUE(run_until([&] { return finished == 6; }));
}

TEST_F(LoopTest, AnalysisIsNicedAndTakesNoSignals) {
  const int own = getpriority(PRIO_PROCESS, 0);
  int niceness = 0;
  sigset_t blocked{};
  bool done = false;
  const std::unique_ptr<Workers> workers = loop->workers();
  const auto look = [&] {
    niceness = getpriority(PRIO_PROCESS, 0);
    pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  };
  workers->run(Lane::kAnalysis, look, [&] { done = true; });
  ASSERT_TRUE(run_until([&] { return done; }));
  EXPECT_EQ(niceness, std::min(own + 10, 19));
  EXPECT_EQ(getpriority(PRIO_PROCESS, 0), own);
  EXPECT_EQ(sigismember(&blocked, SIGTERM), 1);
}

TEST_F(LoopTest, DestroyedWorkersCallNothingBack) {
  std::promise<void> started;
  bool called = false;
  {
    const std::unique_ptr<Workers> workers = loop->workers();
    workers->run(
        Lane::kControl, [&] { started.set_value(); }, [&] { called = true; });
    started.get_future().wait();
  }
  run_for(1ms);
  EXPECT_FALSE(called);
}

}  // namespace
}  // namespace tp
