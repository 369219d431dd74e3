// Release 0.3.0 and earlier noted no store in a helper's folder. To any store but its own, all the runs in
// its journals would seem to have been removed. So it takes only a store that has one of them. These calls
// block.
#pragma once

#include <filesystem>

#include "common/store/store.hpp"

namespace tp {

// Call it before the journals are opened, at this release's first start in a folder that names no store.
Result<> note_earlier_runs(const std::filesystem::path& folder);
// True if the store has one of those, or there were none.
Result<bool> has_an_earlier_run(const std::filesystem::path& folder, Store& store);
Result<> forget_earlier_runs(const std::filesystem::path& folder);

}  // namespace tp
