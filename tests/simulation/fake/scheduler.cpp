#include "fake/scheduler.hpp"

namespace tp::sim {

void Scheduler::after(Duration delay, std::function<void()> work) {
  events_.push_back({{now_ + std::max<Duration>(delay, 0ns), ++scheduled_}, std::move(work)});
  std::ranges::push_heap(events_, std::greater(), &Event::turn);
}

void Scheduler::run() {
  while (!stopped() && !events_.empty()) {
    std::ranges::pop_heap(events_, std::greater(), &Event::turn);
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.turn.first;
    event.work();
    require(scheduled_ < most_events, "nothing_spins", "{} events in {:.1f} s", scheduled_, to_seconds(now_));
  }
}

}  // namespace tp::sim
