// Reads an earlier release's votes from a helper's folder, and writes today's. These calls block, and fail
// with kConflict while a helper runs in the folder.
#pragma once

#include <filesystem>

#include "operator/migrate/old_formats.hpp"

namespace tp::migrate {

// In the order in which they were written. Damaged ones are left out, as those releases did.
Result<std::vector<OldPart>> read_old_votes(const std::filesystem::path& folder);
// Durably.
Result<> append_votes(const std::filesystem::path& folder, std::vector<Buffers> entries);

}  // namespace tp::migrate
