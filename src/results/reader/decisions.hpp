// What the pool does to results on grounds that a user can take away: it deletes by a rule, and adds a window
// to a run that is open. A look at the grounds is not enough, since a pause can follow it. So the pool writes
// down what it means to do before it looks, and the user's command looks for that after its change. One of
// them finds the other, and one exclusive create then says whether the deed is done. Every call blocks.
//
//   .upkeep/decisions/NOTE-RANDOM          the deed
//   .upkeep/decisions/NOTE-RANDOM.verdict  it counts only while the deed is there
#pragma once

#include "results/reader/reader.hpp"
#include "results/reader/removal.hpp"

namespace tp {

struct Deed {
  enum Kind : uint8_t { kExpireSteps = 0, kExpireRun = 1, kAddWindow = 2, kExpireSummaries = 3 };

  uint8_t kind = kExpireSteps;
  RunId run;
  std::string owner;
  StepRange steps;       // The run's oldest, or the window.
  std::string manifest;  // The file among the window's that has it, since anyone may read a deed.
  MSGPACK_DEFINE(kind, run, owner, steps, manifest)
};

// kCorrupt unless it is safe to carry out.
Result<Deed> decode_deed(ByteSpan bytes);

// Does the deed, and gives what that deleted. Nothing if it has no grounds any more, or was stopped.
Result<std::optional<Removed>> do_if(Store& store, const Deed& deed,
                                     const std::function<Result<bool>()>& has_grounds);

// For after a change of the grounds. They stop each deed that is not decided yet, and finish and give the
// others. So once they succeed, nothing more happens on the old grounds.
Result<std::vector<Deed>> settle_deeds_of_run(Store& store, const RunId& run);
Result<std::vector<Deed>> settle_deeds_of_user(Store& store, const std::string& user);

}  // namespace tp
