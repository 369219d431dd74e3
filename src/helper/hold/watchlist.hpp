// The records that cannot count on the partners that their sender gave them. Each stays on the list for as
// long as it is held, and gets another copy whenever it lacks one.
#pragma once

#include "helper/hold/burst_watch.hpp"
#include "helper/hold/write_back.hpp"

namespace tp {

class Watchlist {
 public:
  Watchlist(Node& node, const Holdings& holdings, WriteBack& write_back, const BurstWatch& burst)
      : node_(node), holdings_(holdings), write_back_(write_back), burst_(burst) {}

  // Repair sees to the record from `due` on.
  void add(Held& held, Instant due) {
    held.doubts_partners = true;
    held.repair_due = std::min(held.repair_due, due);
    steps_.insert(held.step);
    on_change();
  }

  void add_all() {
    for (const auto& [step, batch] : holdings_.batches()) {
      for (const auto& [version, held] : batch) add(*held, node_.loop.now());
    }
  }

  // Lists them, and has them written at once too. Whichever of the two ends first makes them safe.
  void rescue(const StepName& step, std::span<const HeldRef> records, Duration grace = 0s) {
    for (const HeldRef& held : records) add(*held, node_.loop.now() + grace);
    write_back_.take_now(step, records);
  }

  // The same, but in a burst their copies come first. A write takes the step's other records with it, and
  // their packs would hold up the senders' credit.
  void rescue_from_a_loss(const StepName& step, std::span<const HeldRef> records) {
    if (!burst_.has_been_on(node_.loop.now()) || node_.draining() || holdings_.crowded())
      return rescue(step, records);
    for (const HeldRef& held : records) {
      held->awaits_a_copy = true;
      add(*held, node_.loop.now());
    }
    write_back_.take(step, records);
  }

  // For one whose copy has failed, or is late.
  void write_after_all(const HeldRef& held) {
    if (std::exchange(held->awaits_a_copy, false)) write_back_.take_now(held->step, {&held, 1});
  }

  // That may have such records.
  const std::set<StepName>& steps() {
    std::erase_if(steps_, [this](const StepName& step) { return !holdings_.batches().contains(step); });
    return steps_;
  }

  std::function<void()> on_change;

 private:
  Node& node_;
  const Holdings& holdings_;
  WriteBack& write_back_;
  const BurstWatch& burst_;
  std::set<StepName> steps_;
};

}  // namespace tp
