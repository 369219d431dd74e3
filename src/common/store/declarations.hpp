// Which run a folder holds. Its declaration tells, and whoever creates that first has declared the run. Every
// call blocks.
#pragma once

#include "common/format/declaration.hpp"
#include "common/store/store.hpp"

namespace tp {

// The declaration that counts: `mine`, unless the run has one. Its uid then comes_from() that of `mine`.
// kCorrupt if it had one, which is lost. kInvalid for one that earlier versions took, and that is refused to
// new runs alone.
Result<RunInfo> declare_run(Store& store, RunInfo mine);
// The same, for a caller that has seen that the run has no folder, and that will call mark_name_used().
Result<RunInfo> declare_new_run(Store& store, RunInfo mine, bool is_name_used);
// Its id has the uid. kNotFound if the run was never declared, or `run` has a uid and the store has another
// of its name. kCorrupt if its declaration is damaged or lost.
Result<RunInfo> read_run_info(Store& store, const RunId& run);
// The declared runs of a simulation, oldest first. kCorrupt if one is damaged, unless it was deleted.
Result<std::vector<RunInfo>> list_runs(Store& store, const std::string& name);
// An id that leads to the files of the run with this name, even if its declaration is damaged. If there is no
// such run, the name itself.
Result<RunId> identify_run(Store& store, const RunId& name);

// removed_error() if the run's folder is gone, or is another run's or copy's. A damaged or lost declaration
// proves neither. It returns a fingerprint, with which the next call is quicker. 0 is none.
Result<uint64_t> check_declaration(Store& store, const RunId& run, uint64_t fingerprint = 0);
// The same, but false for removed_error().
Result<bool> is_in_store(Store& store, const RunId& run);

// True for one folder, in which a run's folder can be held open. False for a bucket, and for shards.
Result<bool> is_folder_store(Store& store);
// In any other store, has every later run of this name nested, out of reach of this one's late requests.
Result<> mark_name_used(Store& store, const RunId& run, bool is_likely_new = false);
Result<bool> is_name_used(Store& store, const RunId& run);

}  // namespace tp
