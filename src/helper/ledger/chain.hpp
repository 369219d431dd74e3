// A run's epochs and snapshots in the store. The highest link there is at worst stale, and lower ones may be
// missing. While the run's folder is out of the store they go to a place of their own. These calls block.
#pragma once

#include "common/store/run_files.hpp"
#include "helper/ledger/rules.hpp"
#include "helper/node/entries.hpp"

namespace tp {

struct StoredRun {
  Result<RunInfo> info;  // kNotFound if the run is not in the store, and otherwise at worst kCorrupt.
  Epoch head;            // It is durable.
  bool has_copy_in_place = false;  // The run is away, and an earlier copy of it has its name.

  [[nodiscard]] bool is_removed() const { return !info && info.error().code == Code::kNotFound; }
};
// kConflict if an earlier release has left the run with members, or it has them under another name.
Result<StoredRun> read_run(Store& store, const RunId& run);

// A copy of an idle run has its uid. True if the folder comes from one that was made before this opening,
// however far it has gone since, or if it is still being copied.
Result<bool> is_earlier_copy(Store& store, const RunId& run, const Opening& opening);
Error earlier_copy_error(const RunId& run);

// How an epoch stands to the folder that is in the run's place.
enum class Lineage : uint8_t {
  kOwn,
  kAbandoned,  // The folder comes from a copy that was made before the epoch's opening, or its parking.
  kUnknown,    // There is no folder.
};
Result<Lineage> lineage_of(Store& store, const RunId& run, const Epoch& epoch);
// The highest link in that folder.
Result<Epoch> read_head(Store& store, const RunId& run);

// `link` was written by `migrate`, and an earlier release has since gone on with the run.
Error outdated_migration_error(const RunId& run, const Epoch& link);

// kConflict if `head` has members in a pool of another name.
Result<> check_pool(const RunId& run, const Epoch& head, const PoolName& pool);
// The run as the store has it. kNotFound if it was never declared, and kConflict if another pool has it.
Result<RunEntry> recall_run(Store& store, const RunId& run, const PoolName& pool);

// Makes sure that the store has a link that is decided, and the marks that go with it.
Result<> record_epoch(Store& store, const RunId& run, const Epoch& epoch);
// The same, for a folder that has this opening. A chain's very first link needs none.
Result<> record_link(Store& store, const RunId& run, const Epoch& epoch, const Opening& opening);
// For a link that the store judges. Returns the one that counts.
Result<Epoch> create_epoch(Store& store, const RunEntry& run, const Epoch& next);

// Says that the run's writers have ended it, and that its last step is published.
Result<> mark_finished(Store& store, const RunId& run);

// A snapshot is data, and decides nothing. Racing drivers may offer different ones for one number. Each has
// all that was chosen, and the first stays.
Result<> write_snapshot(Store& store, const RunId& run, uint64_t number, LedgerSnapshot snapshot,
                        const Opening& opening = {});
// Snapshot 0 is empty.
Result<MergedLedger> read_snapshot(Store& store, const RunId& run, uint64_t number);

// Raises `published` to the count of steps that are durably published, for a ledger that may have lost track
// of them. Tidies the last of them.
Result<MergedLedger> catch_up(Store& store, const RunId& run, MergedLedger ledger);

}  // namespace tp
