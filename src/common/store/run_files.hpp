// The one way in which helpers write a run's files. A user may move or delete a run's folder at any time, and
// another run may then take its name. Its files then go aside, to a place that only that run has, and that is
// laid out like its folder. These calls block.
#pragma once

#include <functional>

#include "common/format/run_id.hpp"
#include "common/store/store.hpp"

namespace tp {

// False if the run's folder is gone, or is another run's. A damaged or lost declaration proves neither.
Result<bool> is_in_store(Store& store, const RunId& run);

// Where a file or folder of the run goes while its own folder is away.
std::string aside(const RunId& run, const std::string& key);

// Writes one file under the key that it is given. It may be called twice.
using WriteFile = std::function<Result<>(const std::string& key)>;
// Writes the run's file `key`, or puts it aside. True if it is in the run's folder, which had the run's uid
// both before and after the write. Either way the file is durable, and what it holds may be released.
Result<bool> write_run_file(Store& store, const RunId& run, const std::string& key, const WriteFile& write);

// For a manifest, which must not go aside, just after its create. If another run has taken the name
// meanwhile, it removes the file from that run's folder, provided that it has these contents, and fails.
Result<> withdraw_from_namesake(Store& store, const RunId& run, const std::string& key,
                                const Buffer& contents);

// Moves the files of steps that went aside into the run's folder, if that is back. True if it moved any.
Result<bool> bring_back(Store& store, const RunId& run);

}  // namespace tp
