// Later steps' packs could use up a store, with nothing published that could be deleted. So room is reserved
// for a run's oldest step while it waits for blocks, and the room that an operator makes goes to that step.
#pragma once

#include "hold/holdings.hpp"

namespace tp {

class StoreRoom {
 public:
  StoreRoom(Node& node, const Holdings& holdings);

  void note_failure() { failed_ = node_.loop.now(); }
  // For records from an earlier life, which may have had a failure.
  void note_recovery();
  // True if the last failure is recent or this helper still has records of the run from before it, and an
  // earlier step is being published, or lacks blocks while another such run can go on. It waits only in the
  // first case. Just after a start with a long backlog, it is enough that an earlier step is not published.
  Task<bool> is_needed_before(StepName step);
  // Call it before writing a pack of this step. It fails if a reserve is due and the store does not take it.
  Task<Result<>> reserve_before(StepName step, std::span<const HeldRef> records);

 private:
  [[nodiscard]] bool has_backlog(const RunId& run) const;
  Task<std::optional<StepGap>> find_gap(RunRef run);
  void note_gap(const RunId& run, const StepGap& gap);
  Task<bool> waits_for_ledger(StepName step);
  Task<bool> yields_to_another_run(RunRef run, StepIndex step);

  Node& node_;
  const Holdings& holdings_;
  std::optional<Instant> failed_;
  Instant ledgers_expected_until_;
};

}  // namespace tp
