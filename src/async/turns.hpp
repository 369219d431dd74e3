// Lets a limited number of tasks do something at once.
#pragma once

#include "async/inbox.hpp"
#include "async/task.hpp"

namespace tp {

// It must outlive the tasks that use it.
class Turns {
  struct GiveBack {
    void operator()(Turns* turns) const {
      ++turns->free_;
      turns->freed_.notify();
    }
  };

 public:
  // Given back when it is destroyed, also with an abandoned task.
  using Turn = std::unique_ptr<Turns, GiveBack>;

  Turns(Loop& loop, size_t at_once) : free_(at_once), freed_(loop) {}

  Task<Turn> take() {
    while (free_ == 0) co_await freed_.until(Instant::max());
    --free_;
    co_return Turn(this);
  }

 private:
  size_t free_;
  Signal freed_;
};

}  // namespace tp
