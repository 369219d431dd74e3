// The order in which one user's requests for credit are served. No I/O.
//
// It is fair queueing in which the packet is a whole timestep. Runs get equal shares of bytes over time, so a
// small run passes a large one. Runs that are alike are served one step after another, in an order that every
// helper derives from their names, so the first steps of an aligned burst finish early.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "common/env/loop.hpp"
#include "common/format/declaration.hpp"

namespace tp {

// The time of fair queueing: the bytes that each who waits has had.
class VirtualClock {
 public:
  // For a grant in a stint that has this start and cost.
  void advance(double bytes, size_t sharing, double start, double cost, Instant now);
  // A rank that comes late from another helper takes the place that it would have had here.
  [[nodiscard]] double start_for(Instant first_attempt) const;
  // Then the next burst starts level.
  [[nodiscard]] bool is_idle(Instant now) const;

 private:
  double time_ = 0;
  std::deque<std::pair<Instant, double>> history_;
};

class FairQueue {
 public:
  struct Entry {
    StepIndex step = 0;
    Instant since;  // The rank's first attempt.
    uint64_t id = 0;
    uint64_t bytes = 0;
    auto operator<=>(const Entry&) const = default;
  };
  struct Stint {
    StepIndex step = 0;
    Instant since;
    double cost = 0;
  };

  void add(const RunId& run, double step_bytes, const Entry& entry, Instant now);
  void remove(const RunId& run, const Entry& entry);
  // Moves time on for a grant.
  void charge(const RunId& run, double bytes, Instant now);

  [[nodiscard]] bool empty() const { return waiting_.empty(); }
  // The first in line that is `ready`, looking only so far. Null if there is none.
  [[nodiscard]] const Entry* first(const std::function<bool(const Entry&)>& ready) const;
  // The last to be served. Requires a queue that is not empty.
  [[nodiscard]] const Entry& back() const { return *lanes_.at(waiting_.rbegin()->second).entries.rbegin(); }
  // These two require that too, and a run that has an entry.
  [[nodiscard]] const RunId& first_run() const { return waiting_.begin()->second; }
  [[nodiscard]] Stint stint_of(const RunId& run) const;

 private:
  struct Lane {
    std::set<Entry> entries;
    double step_cost = 0;
    std::optional<StepIndex> step;  // The newest that has had a stint.
    double start = 0;               // That stint, in virtual time.
    double finish = 0;
  };

  void schedule(const RunId& run, Lane& lane);

  std::map<RunId, Lane> lanes_;
  std::set<std::pair<double, RunId>> waiting_;  // Lanes with entries, by finish.
  VirtualClock clock_;
};

}  // namespace tp
