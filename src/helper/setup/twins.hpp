// A copy of a helper's folder has its id and its votes, so only one of the two may use the store. A clone of
// a whole machine does not even look moved, and may have no way to the first but through the store. So after
// each boot a helper asks there whether another runs on its folder, and stays off the store until such a one
// would have answered. If none does, it counts as let in at a new place, so that one which was only silent
// leaves when it is back. These calls block.
//
//   .pools/questions/FOLDER   "?" from the helper that starts, and then "!" from one that runs
//   .pools/moves/FOLDER       the last of FolderPlace::moves, of the copy that was last let in
#pragma once

#include <filesystem>

#include "common/store/store.hpp"

namespace tp {

// The machine's boot, and the folder's device and inode. While those stay the same, the folder's lock proves
// that its last helper has ended.
Result<std::string> mounting_of(const std::filesystem::path& folder);

// False if it has its last mounting, holds nothing, or has just been let in as a moved folder.
Result<bool> may_have_a_twin(const std::filesystem::path& folder);
Result<> ask_for_a_twin(const std::filesystem::path& folder, Store& store);
Result<bool> has_a_twin_answered(const std::filesystem::path& folder, Store& store);
// For a folder whose question has had no answer.
Result<> take_the_place_of_any_twin(const std::filesystem::path& folder, Store& store);
// For a helper that uses the store.
Result<> answer_any_twin(const std::filesystem::path& folder, Store& store);

// True if a copy of the folder has been let in since this one was. A folder that has just been let in says so
// instead. Call it only while its helper is in the pool.
Result<bool> is_replaced_by_a_copy(const std::filesystem::path& folder, Store& store);

}  // namespace tp
