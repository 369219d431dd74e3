// All that an earlier release has left of one run's ledger, and what follows from it. No I/O.
#pragma once

#include <set>

#include "common/store/claims.hpp"
#include "operator/migrate/old_copy.hpp"

namespace tp::migrate {

struct OldRecord {
  OldMembers config;
  bool is_ours = false;  // This pool wrote it.
};

// Empty for a run that is not in the store.
struct StoreTraces {
  StepIndex published = 0;
  StoredSnapshot newest;
  Currency currency = Currency::kUnknown;  // Of `newest`.
  bool is_claimed = false;                 // Some pool has gone on from it.
  bool is_foreign = false;                 // Another pool did that, or wrote it and has not let it go.
  bool is_counted = false;              // The run is too young to have had any other kind of configuration.
  std::optional<StoredSnapshot> aside;  // The newest that was written while the run's folder was away.
  std::vector<OldRecord> records;       // Of configurations that have won.
  std::map<ConfigId, OldMembers> successors;
};

struct Traces {
  StoreTraces store;
  std::optional<OldEntry> entry;
  std::vector<OldCopy> copies;
};

struct Finding {
  enum class Kind : uint8_t {
    kAtRest,   // The store's snapshot is the ledger, and this release sees that.
    kForeign,  // Another pool has the run.
    kLive,     // `ledger` has every block that was saved.
  };
  Kind kind = Kind::kLive;
  MergedLedger ledger;
  uint64_t generation = 0;     // The highest of any trace.
  uint64_t snapshot = 0;       // The generation of the newest in the run's folder.
  std::set<HelperId> members;  // The last ones, if they are known, and may be needed.
  std::set<HelperId> holders;  // Those that have a copy of theirs.
  bool lacks_copies = false;   // Then `ledger` may lack saved blocks.
  // The first two releases could move a ledger and leave no trace of it but on the new members' disks.
  bool may_have_moved = false;
};

LedgerState state_of(const StoredSnapshot& stored);

// True if the store has the random id of a copy's configuration, and so is the store that it served.
bool store_knows_a_copy(const Traces& traces);

// kConflict if copies differ, and nothing shows which are the later.
Result<Finding> weigh(const Traces& traces);

// The two halves of that. The third release counted generations, and noted which configurations won.
Finding weigh_counted(const Traces& traces);
Result<Finding> weigh_uncounted(const Traces& traces);

}  // namespace tp::migrate
