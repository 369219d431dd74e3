#include "rank/writer/lent_loop.hpp"

#include <gtest/gtest.h>

#include <csignal>
#include <future>

#include "rank/writer/interruption.hpp"
#include "rank/writer/thread.hpp"

namespace tp {
namespace {

class LoopOnLoan : public testing::Test {
 protected:
  // The loop's own thread has had its first turn, so it takes another only if it is woken.
  LoopOnLoan() {
    loop->post([this] { has_started = true; });
    while (!has_started) std::this_thread::yield();
  }
  ~LoopOnLoan() override {
    lent.stop();
    own.join();
  }

  // Runs `work` on this thread. The loop's own thread may be in the midst of a turn at first.
  void borrow(const std::function<void()>& work, const std::function<bool()>& is_done) {
    for (bool has_run = false; !has_run;) {
      const auto if_borrowed = [&, borrower = std::this_thread::get_id()] {
        if (std::this_thread::get_id() != borrower) return;
        has_run = true;
        work();
      };
      lent.post_and_run(if_borrowed, is_done);
      std::this_thread::yield();
    }
  }

  std::unique_ptr<EventLoop> loop = EventLoop::create();
  LentLoop lent{*loop};
  std::atomic<bool> has_started = false;
  std::promise<std::string> failure;
  std::promise<std::thread::id> fired;
  std::function<void()> fire = [this] { fired.set_value(std::this_thread::get_id()); };
  std::thread own = start_background_thread("own", [this] {
    try {
      lent.run();
    } catch (const std::runtime_error& error) {
      failure.set_value(error.what());
    }
  });
};

TEST_F(LoopOnLoan, ItsOwnThreadDoesWhatABorrowerLeaves) {
  borrow([this] { loop->at(loop->now() + 2 * LentLoop::kLongestLoan, fire); }, [] { return true; });
  EXPECT_NE(fired.get_future().wait_for(60s), std::future_status::timeout);
}

TEST_F(LoopOnLoan, ABorrowerThatIsNeverDoneGivesItBack) {
  borrow([] {}, [] { return false; });
  loop->post(fire);
  EXPECT_EQ(fired.get_future().get(), own.get_id());
}

std::atomic<bool> is_released = false;

TEST_F(LoopOnLoan, ItGoesOnWhileASignalHandlerKeepsTheBorrower) {
  const auto wait_for_release = [](int /*signal*/) {
    while (!is_released) sched_yield();
  };
  const auto before = std::signal(SIGUSR1, wait_for_release);
  is_released = false;
  const auto interrupt = [this] {
    EXPECT_EQ(::raise(SIGUSR1), 0);  // It is held back until the borrower sleeps.
    loop->at(loop->now() + LentLoop::kLongestLoan / 2, [] { is_released = true; });
  };
  {
    const Activity call(Activity::kShielded);
    borrow(interrupt, [] { return false; });
  }
  EXPECT_TRUE(is_released);
  (void)std::signal(SIGUSR1, before);
}

TEST_F(LoopOnLoan, WhatWorkThrowsAtABorrowerEndsItsOwnThread) {
  borrow([] { throw std::runtime_error("out of descriptors"); }, [] { return false; });
  EXPECT_EQ(failure.get_future().get(), "out of descriptors");
}

}  // namespace
}  // namespace tp
