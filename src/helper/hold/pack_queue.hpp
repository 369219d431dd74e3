// Which step a holder writes next, among any number that wait. No I/O.
//
// While more is due than the store takes, users get equal shares of the bytes, however many runs each has,
// and so do each user's runs. One who has little thus waits for at most a pack of each other.
#pragma once

#include <array>
#include <map>
#include <set>

#include "common/env/loop.hpp"
#include "common/protocol/names.hpp"

namespace tp {

// Start-time fair queueing: the one with the lowest turn goes next. Waiting for nothing earns nothing.
template <class Key>
class FairTurns {
 public:
  [[nodiscard]] uint64_t of(const Key& key) const { return ahead_.contains(key) ? ahead_.at(key) : now_; }
  // `lowest` is the lowest turn of those that wait.
  void charge(const Key& key, uint64_t bytes, uint64_t lowest) {
    ahead_[key] = of(key) + bytes;
    now_ = std::max(now_, lowest);
    std::erase_if(ahead_, [this](const auto& item) { return item.second <= now_; });
  }

 private:
  uint64_t now_ = 0;
  std::map<Key, uint64_t> ahead_;
};

class PackQueue {
 public:
  struct Times {
    Instant due = Instant::max();       // Never, if it is left so.
    Instant yielding = Instant::max();  // Counts instead while writes leave the link to intake.
    bool awaited = false;               // Such a step goes before its user's others.
    bool small = false;
  };
  enum class Takes : uint8_t { kAny, kAwaited, kSmall };  // Which packs a writer does.
  struct Choice {
    Takes takes = Takes::kAny;
    bool yielding = false;
    bool crowded = false;  // Every step is due now at the latest.
  };
  using DueStep = std::pair<Instant, StepName>;

  void set(const StepName& step, const std::string& user, Times times);
  // One that is due, or else the next to be.
  [[nodiscard]] std::optional<DueStep> next(Choice choice, Instant now) const;
  // For a pack of a step that next() gave. Call it before set().
  void charge(const StepName& step, uint64_t bytes, Instant now);

 private:
  struct Order {
    std::map<StepName, Times> steps;
    std::set<DueStep> by_due;
    std::set<DueStep> by_yielding;

    void set(const StepName& step, Times times);
    [[nodiscard]] std::optional<DueStep> first(Choice choice, Instant now) const;
  };
  struct Orders {
    std::array<Order, 3> by_takes;

    void set(const StepName& step, Times times);
    [[nodiscard]] const Order& of(Takes takes) const { return by_takes.at(static_cast<size_t>(takes)); }
  };
  struct Run {
    std::string user;
    Orders orders;
  };

  Orders all_;
  std::map<RunId, Run> runs_;
  FairTurns<std::string> users_turns_;
  std::map<std::string, FairTurns<RunId>> runs_turns_;  // By user.
};

}  // namespace tp
