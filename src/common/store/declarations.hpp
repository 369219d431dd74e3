// Which run a name stands for. Users move and remove runs' folders and use their names again, and any request
// may be late. So a run's declaration lies under its uid, and a name is a list of pointers to uids, each of
// which is created once. The highest pointer whose run has a declaration counts.
//
// A declaration is written before its pointer. A late one of either therefore lacks the other, and is no run.
// Every call blocks.
#pragma once

#include "common/format/declaration.hpp"
#include "common/store/store.hpp"

namespace tp {

// The declaration that counts: `mine`, whose uid is freshly drawn, unless the name has a run. kCorrupt if
// that is damaged. kInvalid for one that earlier versions took, and that is refused to new runs alone.
Result<RunInfo> declare_run(Store& store, RunInfo mine);
// Its first half. If it gives `mine`, that is no run until claim_run_name().
Result<RunInfo> find_or_write_declaration(Store& store, RunInfo mine);
// The same, for a caller that has seen that the name has no folder.
Result<RunInfo> write_declaration(Store& store, RunInfo mine);
// The second half. `had_no_folder` spares it a look.
Result<RunInfo> claim_run_name(Store& store, const RunInfo& mine, bool had_no_folder = false);
// In place of the second half.
Result<> discard_declaration(Store& store, const RunId& run);
// For a caller that has come by a declaration's uid, and not by its name. Succeeds once the name durably
// stands for `run`. kNotFound if it stands for another, and kUnavailable if for none so far.
Result<> confirm_run_name(Store& store, const RunId& run);

// Like write_declaration(), for a uid that rivals derive alike. It gives the first's.
Result<RunInfo> declare_with_uid(Store& store, RunInfo mine);
// Gives a declared run its name, whichever had it. `is_due` is asked before each pointer is created. If it
// says no, the result is kConflict.
Result<> take_over_name(Store& store, const RunId& run, const std::function<Result<bool>()>& is_due);
// For a run that has taken over the name of an earlier release's, which is to go: its declaration is pointer
// 0.
Result<> replace_earlier_declaration(Store& store, const RunId& run);

// Its id has the uid. kNotFound if the name has no run, or `run` has a uid whose folder is not there.
// kCorrupt if its declaration or pointer is damaged or lost.
Result<RunInfo> read_run_info(Store& store, const RunId& run);
// Oldest first. All but the last have their uid in their name.
Result<std::vector<RunInfo>> runs_that_had_name(Store& store, const RunId& name);
// The declared runs of a simulation, oldest first. kCorrupt if one is damaged, unless it was deleted.
Result<std::vector<RunInfo>> list_runs(Store& store, const std::string& name);
// Like read_run_info(), for a name as list_runs() gives it.
Result<RunInfo> find_listed_run(Store& store, const RunId& name);
// An id that leads to the files of the run with this name, even if its declaration is damaged. If there is no
// such run, the name itself.
Result<RunId> identify_run(Store& store, const RunId& name);

// removed_error() if the run's folder is gone, or is another run's or copy's. A damaged or lost declaration
// proves neither. It returns a fingerprint, with which the next call is quicker. 0 is none.
Result<uint64_t> check_declaration(Store& store, const RunId& run, uint64_t fingerprint = 0);
// The same, but false for removed_error(), and also if a later run has taken over its name.
Result<bool> is_in_store(Store& store, const RunId& run);

// True for one folder, in which a run's folder can be held open. False for a bucket, and for shards.
Result<bool> is_folder_store(Store& store);

}  // namespace tp
