// Lets a limited number of tasks do something at once, in the order in which they asked. A task may
// count as several, for instance as its bytes.
#pragma once

#include "common/async/inbox.hpp"
#include "common/async/task.hpp"

namespace tp {

// It must outlive the tasks that use it.
class Semaphore {
  struct Place {
    Bell called;
    size_t weight = 1;
    bool has_permit = false;
  };
  struct GiveBack {
    std::list<Place>::iterator place;
    void operator()(Semaphore* semaphore) const {
      if (place->has_permit) semaphore->held_ -= place->weight;
      (place->has_permit ? semaphore->holding_ : semaphore->waiting_).erase(place);
      semaphore->call_next();
    }
  };

 public:
  // Given back when it is destroyed, also with an abandoned task.
  using Permit = std::unique_ptr<Semaphore, GiveBack>;

  Semaphore(Loop& loop, size_t at_once) : loop_(loop), at_once_(at_once) {}

  // One that is heavier than the limit goes alone.
  Task<Permit> take(size_t weight = 1) {
    const auto place = waiting_.insert(waiting_.end(), Place{Bell(loop_), std::min(weight, at_once_)});
    Permit permit(this, GiveBack{place});
    call_next();
    co_await place->called;
    co_return permit;
  }

 private:
  void call_next() {
    while (!waiting_.empty() && held_ + waiting_.front().weight <= at_once_) {
      held_ += waiting_.front().weight;
      waiting_.front().has_permit = true;
      waiting_.front().called.ring();
      holding_.splice(holding_.end(), waiting_, waiting_.begin());
    }
  }

  Loop& loop_;
  size_t at_once_;
  size_t held_ = 0;
  std::list<Place> waiting_;
  std::list<Place> holding_;
};

}  // namespace tp
