// Which step a holder writes next, among any number that wait. No I/O.
#pragma once

#include <map>
#include <set>

#include "common/env/loop.hpp"
#include "common/protocol/names.hpp"

namespace tp {

class PackQueue {
 public:
  struct Times {
    Instant due = Instant::max();       // Never, if it is left so.
    Instant yielding = Instant::max();  // Counts instead while writes leave the link to intake.
    bool awaited = false;
    bool small = false;
  };
  enum class Takes : uint8_t { kAny, kAwaited, kSmall };  // Which packs a writer does.
  struct Choice {
    Takes takes = Takes::kAny;
    bool yielding = false;
    bool crowded = false;  // Every step is due now at the latest.
  };
  using DueStep = std::pair<Instant, StepName>;

  void set(const StepName& step, Times times);
  [[nodiscard]] std::optional<DueStep> next(Choice choice, Instant now) const;

 private:
  struct Order {
    std::map<StepName, Times> steps;
    std::set<DueStep> by_due;
    std::set<DueStep> by_yielding;

    void set(const StepName& step, Times times);
  };

  Order all_;
  Order awaited_;
  Order small_;
};

}  // namespace tp
