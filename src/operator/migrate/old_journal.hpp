// The journal of votes in a helper's folder. No helper starts on one that has an earlier release's entries,
// and a journal never adds to a segment that it has recovered. So each segment is all old or all new. These
// calls block, and fail with kConflict while a helper runs in the folder.
#pragma once

#include <filesystem>

#include "operator/migrate/old_formats.hpp"

namespace tp::migrate {

Result<bool> has_old_votes(const std::filesystem::path& folder);
// In the order in which they were written. Damaged ones are left out, as those releases did.
Result<std::vector<OldPart>> read_old_votes(const std::filesystem::path& folder);
Result<> remove_old_votes(const std::filesystem::path& folder);
// Durably.
Result<> append_votes(const std::filesystem::path& folder, std::vector<Buffers> entries);

}  // namespace tp::migrate
