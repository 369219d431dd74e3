// Waking a thread costs more than all the rest of a small block's send. So a caller that would only wait for
// the loop's thread runs the loop itself, while that thread sleeps on.
//
// A signal handler may keep the caller from ever coming back. So it holds no lock while it sleeps, and the
// loop's thread takes the loop back when the loan is overdue.
#pragma once

#include <exception>
#include <mutex>

#include "common/net/event_loop.hpp"

namespace tp {

class LentLoop {
 public:
  // A wait that is longer than this has no use for the microseconds that a loan saves.
  static constexpr Duration kLongestLoan = 100ms;

  // Throws std::system_error if the process is out of descriptors.
  explicit LentLoop(EventLoop& loop);
  LentLoop(const LentLoop&) = delete;
  LentLoop& operator=(const LentLoop&) = delete;
  ~LentLoop();

  // For the loop's thread, until stop(). It throws what the loop's work has thrown on any thread. Once it has
  // ended, nothing runs the loop.
  void run();
  // From any thread. Work that was posted before it still runs.
  void stop();
  // Posts `work`. If nothing else runs the loop, this thread then does, until `is_done` or the loan ends.
  void post_and_run(std::function<void()> work, const std::function<bool()>& is_done);

 private:
  // These require the mutex.
  Instant turn(std::function<void()> work = nullptr);
  void set_loan(std::optional<Instant> ends);
  void wake_at(Instant when);

  EventLoop& loop_;
  int alarm_;    // A timerfd.
  int wakeups_;  // The epoll of the loop's thread: the alarm and, unless it is lent, the loop.

  std::mutex mutex_;  // Held by the thread that takes a turn.
  std::optional<Instant> loan_ends_;
  Instant alarm_at_ = Instant::max();
  bool is_over_ = false;
  std::exception_ptr failure_;
};

}  // namespace tp
