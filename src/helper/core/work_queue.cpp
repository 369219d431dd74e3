#include "helper/core/work_queue.hpp"

namespace tp {

WorkQueue::Ticket::Ticket(WorkQueue& queue, Bell called, bool urgent)
    : called_(std::move(called)),
      line_(urgent ? &queue.urgent_ : &queue.others_),
      place_(line_->waiting.insert(line_->waiting.end(), this)) {
  line_->call_next();
}

WorkQueue::Ticket::Ticket(WorkQueue& queue, Bell called, std::function<bool()> is_urgent)
    : Ticket(queue, std::move(called), is_urgent()) {
  is_urgent_ = std::move(is_urgent);
  if (!has_turn_) queue.look_.ring();
}

WorkQueue::Ticket::~Ticket() {
  if (has_turn_) {
    ++line_->free_permits;
    line_->call_next();
  } else {
    line_->waiting.erase(place_);
  }
}

WorkQueue::WorkQueue(Loop& loop, size_t urgent_at_once, size_t others_at_once)
    : loop_(loop), urgent_{urgent_at_once}, others_{others_at_once}, look_(loop) {
  scope_.spawn(promote());
}

void WorkQueue::Line::call_next() {
  for (; free_permits > 0 && !waiting.empty(); --free_permits, waiting.pop_front()) {
    waiting.front()->has_turn_ = true;
    waiting.front()->called_.ring();
  }
}

Task<> WorkQueue::promote() {
  constexpr Duration kLookInterval = 50ms;
  for (;;) {
    co_await look_;
    co_await sleep(loop_, kLookInterval);
    for (auto next = others_.waiting.begin(); next != others_.waiting.end();) {
      Ticket& ticket = **next++;
      if (!ticket.is_urgent_) continue;
      look_.ring();
      if (!ticket.is_urgent_()) continue;
      urgent_.waiting.splice(urgent_.waiting.end(), others_.waiting, ticket.place_);
      ticket.line_ = &urgent_;
    }
    urgent_.call_next();
  }
}

}  // namespace tp
