#include "helper/hold/pack_queue.hpp"

namespace tp {

void PackQueue::Order::set(const StepName& step, Times times) {
  if (const auto old = steps.extract(step)) {
    by_due.erase({old.mapped().due, step});
    by_yielding.erase({old.mapped().yielding, step});
  }
  if (times.due == Instant::max()) return;
  steps.emplace(step, times);
  by_due.emplace(times.due, step);
  by_yielding.emplace(times.yielding, step);
}

void PackQueue::set(const StepName& step, Times times) {
  all_.set(step, times);
  awaited_.set(step, times.awaited ? times : Times());
  small_.set(step, times.small ? times : Times());
}

std::optional<PackQueue::DueStep> PackQueue::next(Choice choice, Instant now) const {
  const Order& order = choice.takes == Takes::kAny ? all_ : choice.takes == Takes::kSmall ? small_ : awaited_;
  if (order.steps.empty()) return std::nullopt;
  const DueStep& first = *(choice.yielding ? order.by_yielding : order.by_due).begin();
  return choice.crowded && first.first >= now ? DueStep(now, order.steps.begin()->first) : first;
}

}  // namespace tp
