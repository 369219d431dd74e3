// Marks in the store of the runs that are open or have unpublished blocks, so that listings find those
// without etcd, and without looking at all the others. These calls block.
#pragma once

#include "common/format/ledger_snapshot.hpp"
#include "common/store/store.hpp"
#include "helper/node/entries.hpp"

namespace tp {

// A run keeps its mark if its writers have named a last step that it lacks, so that their job's check finds
// it.
inline bool awaits_its_end(const Epoch& epoch, StepIndex published, std::optional<StepIndex> last) {
  return epoch.kind != EpochKind::kClosed && last >= published;
}

// Call it before a parked run gets the members of `run`.
Result<> mark_open(Store& store, const RunEntry& run);
// Removes the mark that was made when the ledger last came out of the store.
Result<> clear_mark(Store& store, const RunEntry& run);

// A run's folder may be moved back from an archive, so its note stays while it is away.
struct Notes {
  std::vector<std::string> present;
  std::vector<std::string> away;  // Their runs were not in the store when they were last read.
};
// The keys of the notes about the runs that `who` may see.
Result<Notes> list_notes(Store& store, const Principal& who);
// The same for all notes on runs of one name, and for no others. A run has one for each time that it was
// resumed, until that is cleared.
std::string_view subject_of(std::string_view note);
// The run that a note is about. kNotFound if it is away, is deleted, or has been put away with nothing
// unpublished. In the last two cases the note is removed.
Result<RunId> read_note(Store& store, const std::string& note, bool was_away);

}  // namespace tp
