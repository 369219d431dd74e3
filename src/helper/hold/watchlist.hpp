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
  // While repair has only its share of the links, the write yields too.
  void rescue(const StepName& step, std::span<const HeldRef> records, Duration grace = 0s) {
    for (const HeldRef& held : records) add(*held, node_.loop.now() + grace);
    if (!repair_yields()) return write_back_.take_now(step, records);
    write_back_.take(step, records, 0s);
    if (put_off_.insert(step).second) scope_.spawn(write_later(step));
  }

  // That may have such records.
  const std::set<StepName>& steps() {
    std::erase_if(steps_, [this](const StepName& step) { return !holdings_.batches().contains(step); });
    return steps_;
  }

  std::function<void()> on_change;
  std::function<bool()> repair_yields;

 private:
  Task<> write_later(StepName step) {
    while (repair_yields()) co_await sleep(node_.loop, kLookInterval);
    put_off_.erase(step);
    write_back_.take_now(step, {});
  }

  Node& node_;
  const Holdings& holdings_;
  WriteBack& write_back_;
  std::set<StepName> steps_;
  std::set<StepName> put_off_;
  Scope scope_;
};

}  // namespace tp
