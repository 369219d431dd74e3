// What a helper must store although the run's folder may be away. Such files go aside, to a place that only
// that run has, and that is laid out like its folder. These calls block.
#pragma once

#include <functional>

#include "common/store/declarations.hpp"
#include "common/store/run_folder.hpp"

namespace tp {

// Where a file or folder of the run goes while its own folder is away.
std::string aside(const RunId& run, const std::string& key);

// Writes one file under the key that it is given. It may be called twice.
using WriteFile = std::function<Result<>(const std::string& key)>;
// Writes the run's file `key`, or puts it aside. True if it is in the run's folder, which had the run's uid
// both before and after the write. Either way the file is durable, and what it holds may be released.
Result<bool> write_run_file(Store& store, const RunId& run, const std::string& key, const WriteFile& write);

// Follows RunFolder::create_agreed(), and fails if the run has been removed. A file that has then landed
// where its folder was goes aside.
Result<> withdraw_if_removed(RunFolder& folder, const std::string& key, const Buffer& contents);

Result<bool> has_files_aside(Store& store, const RunId& run);  // Of steps.
// Moves the files of steps that went aside into the run's folder, if that is back. True if it moved any.
Result<bool> bring_back(Store& store, const RunId& run);

}  // namespace tp
