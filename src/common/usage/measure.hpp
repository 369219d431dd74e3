// How many bytes runs take in a store. The figures come from listings, so they hold whoever wrote or deleted
// the files. A published step stays as it is until it is deleted, so its folder is listed only until it has
// settled. Every call that takes a store blocks.
#pragma once

#include <map>
#include <set>

#include "common/env/loop.hpp"
#include "common/format/declaration.hpp"
#include "common/store/store.hpp"
#include "common/usage/user_bytes.hpp"

namespace tp {

// The names that the folder's subfolders stand for. Those of "" are simulations.
Result<std::vector<std::string>> list_names(Store& store, const std::string& folder);

// Longer than surplus packs outlast their step's publishing.
constexpr Duration kSettlingTime = 60s;

struct StepUsage {
  uint64_t bytes = 0;           // Of its folder.
  uint64_t manifest_bytes = 0;  // Before that was listed. 0 unless the step is published and not deleted.
  bool is_settled = true;       // This and what follows are not stored.
  bool is_confirmed = false;    // By a second listing.
  Instant since;
  MSGPACK_DEFINE(bytes, manifest_bytes)
};

// The file NAME/RUN/tally. It only spares listings.
struct RunTally {
  RunUid uid{};
  std::map<StepIndex, StepUsage> steps;
  MSGPACK_DEFINE(uid, steps)
};

struct RunUsage {
  RunId id;
  std::string owner;  // Empty for the pool's key.
  uint64_t bytes = 0;
  uint64_t remains_bytes =
      0;  // Of those, what deletions have left. No command deletes it, so no quota counts it.
  WaitingBytes waiting;
  bool is_empty = false;  // It has never had a step.
  bool is_deleted = false;
  bool is_partial = false;  // It lacks steps for which no listing was left.
  bool is_quiet = false;    // Its bytes have been the same for kSettlingTime.
  Instant since;
  uint64_t outline = 0;                  // A hash of its folder's listing, which every deletion changes.
  std::map<StepIndex, StepUsage> steps;  // Left to the tally once the run is quiet.
  size_t untallied = 0;                  // Steps that have settled or gone since the tally was written.
  std::string shard_away;                // If one did not answer, why. The bytes may then be too few.
};
// By the run's name. If several have had it, all but one also have their uid in it.
using SimulationUsage = std::map<std::string, std::shared_ptr<const RunUsage>>;

inline bool is_partial(const SimulationUsage& runs) {
  return std::ranges::any_of(runs, [](const auto& item) { return item.second->is_partial; });
}

// Times as long as it took, for whoever measures a whole store again and again.
constexpr int kRestAfterASurvey = 20;
// For a caller that must be able to stop.
constexpr size_t kListingsInATurn = 4096;

struct Measuring {
  SimulationUsage before;
  Instant now;
  // If given, any other run is taken from `before` if it is quiet and has the same outline.
  std::optional<std::set<std::string>> runs_in_use;
  size_t most_step_listings = SIZE_MAX;
  bool writes_tallies = false;
};

Result<SimulationUsage> measure_simulation(Store& store, const std::string& name, Measuring how);

}  // namespace tp
