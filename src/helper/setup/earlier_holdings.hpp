// Release 0.3.1 and earlier kept no count in the store. To another store, or to an older copy of its own,
// runs in such a folder's journals would seem to have been removed. So until it has a count, the folder takes
// only a store that has each of them, with the last step that its ledger had as published. These calls block.
#pragma once

#include <filesystem>

#include "common/store/store.hpp"

namespace tp {

// Call it before the journals are opened, at this release's first start in a folder.
Result<> note_earlier_runs(const std::filesystem::path& folder);
bool has_noted_earlier_runs(const std::filesystem::path& folder);
// True if the store has all of those.
Result<bool> has_earlier_runs(const std::filesystem::path& folder, Store& store);
Result<> forget_earlier_runs(const std::filesystem::path& folder);

}  // namespace tp
