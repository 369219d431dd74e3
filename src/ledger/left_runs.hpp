// Runs that have left the pool: etcd has no entry for them, and the store has all that is needed to make one.
// These calls block.
#pragma once

#include "format/ledger_snapshot.hpp"
#include "node/entries.hpp"
#include "store/store.hpp"

namespace tp {

// Call it before a parked run's entry is removed. If the run has saved blocks that are not published, it
// leaves a note, so that listings find such runs without looking at all the others.
Result<> note_leaving(Store& store, const RunEntry& run, const PoolName& pool);

// A parked entry for the run. It may be out of date by the time that etcd has it, so whoever gives the ledger
// members must look at the store again. kNotFound if the run was never declared, and kConflict if another
// pool has it.
Result<RunEntry> recall_run(Store& store, const RunId& run, const PoolName& pool);

// A run's folder may be moved back from an archive, so its note stays while it is away.
struct Notes {
  std::vector<std::string> present;
  std::vector<std::string> away;  // Their runs were not in the store when they were last read.
};
// The keys of the notes about the runs that `who` may see.
Result<Notes> list_notes(Store& store, const Principal& who);
// The same for all notes on runs of one name, and for no others. A run has one for each time that it has
// left.
std::string_view subject_of(std::string_view note);
// The run that a note is about. kNotFound if it is away, or has gone on or been deleted since. In the last
// two cases the note is removed.
Result<RunId> read_note(Store& store, const std::string& note, bool was_away);

}  // namespace tp
