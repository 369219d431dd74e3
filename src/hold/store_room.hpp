// A store that has failed may be full, and then the room that its operator makes must go to each run's oldest
// step. Later steps' packs could use it all up, with nothing published that could be deleted.
#pragma once

#include "hold/holdings.hpp"

namespace tp {

class StoreRoom {
 public:
  StoreRoom(Node& node, const Holdings& holdings) : node_(node), holdings_(holdings) {}

  // Also for records from an earlier life, which may have had one.
  void note_failure() { failed_ = node_.loop.now(); }
  // True if the last failure is recent or this helper still has records of the run from before it, and an
  // earlier step is being published. It waits only in the first case.
  Task<bool> is_needed_before(StepName step);

 private:
  [[nodiscard]] bool has_backlog(const RunId& run) const;

  Node& node_;
  const Holdings& holdings_;
  std::optional<Instant> failed_;
};

}  // namespace tp
