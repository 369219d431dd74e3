// Lets a limited number of tasks do something at once, in the order in which they asked.
#pragma once

#include "common/async/inbox.hpp"
#include "common/async/task.hpp"

namespace tp {

// It must outlive the tasks that use it.
class Turns {
  struct Place {
    Bell called;
    bool has_turn = false;
  };
  struct GiveBack {
    std::list<Place>::iterator place;
    void operator()(Turns* turns) const {
      (place->has_turn ? turns->holding_ : turns->waiting_).erase(place);
      turns->call_next();
    }
  };

 public:
  // Given back when it is destroyed, also with an abandoned task.
  using Turn = std::unique_ptr<Turns, GiveBack>;

  Turns(Loop& loop, size_t at_once) : loop_(loop), at_once_(at_once) {}

  Task<Turn> take() {
    const auto place = waiting_.insert(waiting_.end(), Place{Bell(loop_)});
    Turn turn(this, GiveBack{place});
    call_next();
    co_await place->called;
    co_return turn;
  }

 private:
  void call_next() {
    while (!waiting_.empty() && holding_.size() < at_once_) {
      waiting_.front().has_turn = true;
      waiting_.front().called.ring();
      holding_.splice(holding_.end(), waiting_, waiting_.begin());
    }
  }

  Loop& loop_;
  size_t at_once_;
  std::list<Place> waiting_;
  std::list<Place> holding_;
};

}  // namespace tp
