// The number by which ledgers know a helper's folder (Identity::folder_id), in its file `member`. The file is
// only ever written in place, so that a hard link elsewhere can keep the number through the loss of the
// folder. These calls block.
#pragma once

#include <filesystem>

#include "common/base/result.hpp"

namespace tp {

inline constexpr const char* kFolderIdFile = "member";

// Draws one if the folder has none, unless an earlier release has left it. That has 0.
Result<uint64_t> settle_folder_id(const std::filesystem::path& folder, bool has_had_a_helper);
// For a folder that has drained. It is no member of any ledger from then on.
Result<> renew_folder_id(const std::filesystem::path& folder);

// Keeps the folder's number at `spare` too, or gives a new folder the number that is there. An emptied folder
// then answers for the member that it was, with no `forget`. Across file systems it does nothing.
void link_folder_id(const std::filesystem::path& folder, const std::filesystem::path& spare);

}  // namespace tp
