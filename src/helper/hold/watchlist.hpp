// The records that cannot count on the partners that their sender gave them. Each stays on the list for as
// long as it is held, and gets another copy whenever it lacks one.
#pragma once

#include "helper/hold/write_back.hpp"

namespace tp {

class Watchlist {
 public:
  Watchlist(Node& node, const Holdings& holdings, WriteBack& write_back)
      : node_(node), holdings_(holdings), write_back_(write_back) {}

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
  std::set<StepName> steps_;
};

}  // namespace tp
