// What the store has of a run's ledger. The chain (chain_store.hpp) is the judge, and never rewinds. The
// run's folder has copies (folder_copies.hpp), and one that lacks what the chain names counts as away. A
// folder that comes under a name with no chain, or has gone on elsewhere while it was parked here, brings its
// last link along. These calls block.
#pragma once

#include "helper/ledger/folder_copies.hpp"

namespace tp {

struct StoredRun {
  Result<RunInfo> info;      // kNotFound if the run is not in the store, and otherwise at worst kCorrupt.
  Epoch head;                // It is durable.
  bool is_outdated = false;  // A folder is in its place, but lacks what the chain names.

  [[nodiscard]] bool is_removed() const { return !info && info.error().code == Code::kNotFound; }
};
// kConflict if the folder shows members to which no chain leads.
Result<StoredRun> read_run(Store& store, const RunId& run);
// Only that field, for a folder that is in place.
Result<bool> is_outdated(Store& store, const RunId& run);

// kConflict if `head` has members in a pool of another name.
Result<> check_pool(const RunId& run, const Epoch& head, const PoolName& pool);
// The run as the store has it. kNotFound if it was never declared. kConflict if another pool has it, or its
// folder is outdated.
Result<RunEntry> recall_run(Store& store, const RunId& run, const PoolName& pool);

// Makes sure that the store has a link that is decided, and the marks that go with it.
Result<> record_epoch(Store& store, const RunId& run, const Epoch& epoch);
// For a link that the store judges. Returns the one that counts.
Result<Epoch> create_epoch(Store& store, const RunEntry& run, const Epoch& next);
// Decides the successor of the parked `head` without the run's folder, so that no offer to open it can still
// win. Returns the one that counts.
Result<Epoch> end_offers(Store& store, const RunId& run, const Epoch& head);
// For a run that another is about to replace: it never gets members again, whatever folder is put in its
// place. kConflict while it has some. It can be repeated.
Result<> close_chain(Store& store, const RunId& run);

// Stores the snapshot for the parking `next`, and notes in that what the folder then has. A snapshot is data,
// and decides nothing. Racing drivers may offer different ones for one number. Each has all that was chosen,
// and the first stays.
Result<> write_snapshot(Store& store, const RunId& run, Epoch& next, LedgerSnapshot snapshot);
// Snapshot 0 is empty.
Result<MergedLedger> read_snapshot(Store& store, const RunId& run, uint64_t number);

}  // namespace tp
