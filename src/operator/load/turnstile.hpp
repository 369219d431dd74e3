// Lets a few of a process's ranks begin a call in each turn of its loop.
//
// A real rank has a core to itself. Here thousands share one thread, and if all began at once, none could
// read its answer until the last had sent. So a rank that the process is too slow for begins late, which
// counts in its stall.
#pragma once

#include <deque>

#include "common/async/inbox.hpp"

namespace tp::load {

class Turnstile {
 public:
  explicit Turnstile(Loop& loop) : loop_(loop) {}
  Turnstile(const Turnstile&) = delete;
  Turnstile& operator=(const Turnstile&) = delete;
  ~Turnstile() { loop_.cancel(next_turn_); }

  // To be awaited.
  Bell pass() {
    Bell turn = waiting_.emplace_back(loop_);
    admit();
    return turn;
  }

 private:
  static constexpr size_t kEachTurn = 32;

  void admit() {
    for (; !waiting_.empty() && passed_ < kEachTurn; waiting_.pop_front(), ++passed_) waiting_.front().ring();
    if (next_turn_ != 0 || passed_ == 0) return;
    next_turn_ = loop_.at(loop_.now(), [this] {
      next_turn_ = 0;
      passed_ = 0;
      admit();
    });
  }

  Loop& loop_;
  std::deque<Bell> waiting_;
  size_t passed_ = 0;
  Loop::TimerId next_turn_ = 0;
};

}  // namespace tp::load
