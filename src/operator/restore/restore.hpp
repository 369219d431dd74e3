// Makes a copy of a run's folder the run of a name. The run may have gone on since the copy was made, and a
// helper that still acts for it may wake at any time. So the copy gets a new uid, and shares no key with it.
// The pointer is written last: a restore that is interrupted has changed no run, and can be repeated.
#pragma once

#include "common/format/ledger_snapshot.hpp"
#include "operator/restore/run_copy.hpp"

namespace tp::restore {

struct Request {
  Run from;
  RunId to;  // With a freshly drawn uid.
  PoolName pool;
  // `from` is the run that has the name now. Its folder goes once the new one has all of it.
  bool is_in_place = false;
  bool may_replace_any = false;  // Otherwise only the run that was copied, or another restored from it.
  Progress progress = [](const std::string& /*doing*/) {};
};

struct Restored {
  StepIndex published = 0;
  size_t saved_blocks = 0;  // Of later steps.
  bool is_closed = false;
  std::optional<RunId> replaced;  // As it is listed now. It is closed.
  std::vector<std::string> notes;
};

// kCorrupt if the copy lacks anything, and kConflict if the name's run is in use. Blocks.
Result<Restored> restore_run(Store& store, const Request& request);

}  // namespace tp::restore
