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

std::optional<PackQueue::DueStep> PackQueue::Order::first(Choice choice, Instant now) const {
  if (steps.empty()) return std::nullopt;
  const DueStep& first = *(choice.yielding ? by_yielding : by_due).begin();
  return choice.crowded && first.first >= now ? DueStep(now, steps.begin()->first) : first;
}

void PackQueue::Orders::set(const StepName& step, Times times) {
  auto& [any, awaited, small] = by_takes;
  any.set(step, times);
  awaited.set(step, times.awaited ? times : Times());
  small.set(step, times.small ? times : Times());
}

void PackQueue::set(const StepName& step, const std::string& user, Times times) {
  all_.set(step, times);
  Run& run = runs_[step.run];
  if (times.due != Instant::max()) run.user = user;
  run.orders.set(step, times);
  if (run.orders.of(Takes::kAny).steps.empty()) runs_.erase(step.run);
}

std::optional<PackQueue::DueStep> PackQueue::next(Choice choice, Instant now) const {
  std::optional<DueStep> best = all_.of(choice.takes).first(choice, now);
  if (!best || best->first > now) return best;
  std::optional<std::tuple<uint64_t, bool, uint64_t, Instant>> best_place;
  for (const auto& [id, run] : runs_) {
    const Order& order = run.orders.of(choice.takes);
    std::optional<DueStep> first = order.first(choice, now);
    if (!first || first->first > now) continue;
    const auto turns = runs_turns_.find(run.user);
    const std::tuple place{users_turns_.of(run.user), !order.steps.at(first->second).awaited,
                           turns == runs_turns_.end() ? 0 : turns->second.of(id), first->first};
    if (best_place && *best_place <= place) continue;
    best_place = place;
    best = std::move(first);
  }
  return best;
}

// Writers take different steps, so the one that is served need not have the lowest turn.
void PackQueue::charge(const StepName& step, uint64_t bytes, Instant now) {
  const std::string& user = runs_.at(step.run).user;
  FairTurns<RunId>& turns = runs_turns_[user];
  uint64_t lowest_of_users = users_turns_.of(user);
  uint64_t lowest_of_runs = turns.of(step.run);
  for (const auto& [id, run] : runs_) {
    if (run.orders.of(Takes::kAny).by_yielding.begin()->first > now) continue;
    lowest_of_users = std::min(lowest_of_users, users_turns_.of(run.user));
    if (run.user == user) lowest_of_runs = std::min(lowest_of_runs, turns.of(id));
  }
  users_turns_.charge(user, bytes, lowest_of_users);
  turns.charge(step.run, bytes, lowest_of_runs);
}

}  // namespace tp
