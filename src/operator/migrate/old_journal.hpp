// Reads an earlier release's votes from a helper's folder, and writes today's. These calls block, and fail
// with kConflict while a helper runs in the folder.
#pragma once

#include <filesystem>
#include <set>

#include "operator/migrate/old_formats.hpp"

namespace tp::migrate {

struct FolderVotes {
  // In the order in which they were written. Damaged ones are left out, as those releases did.
  std::vector<OldPart> old;
  std::set<ConfigId> epochs;  // Of which it has a copy in today's format.
};
// Fails unless the disk has given every page.
Result<FolderVotes> read_votes(const std::filesystem::path& folder);
// Adds the entries, and removes what earlier attempts wrote for the runs that have no link yet. Durably.
Result<> write_votes(const std::filesystem::path& folder, std::vector<Buffers> entries,
                     const std::set<RunId>& unlinked);

}  // namespace tp::migrate
