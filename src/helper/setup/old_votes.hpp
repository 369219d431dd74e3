// The journal of votes in a helper's folder. No helper starts on one that has an earlier release's entries,
// and a journal never adds to a segment that it has recovered. So each segment is all old or all new. These
// calls block, and fail with kConflict while a helper runs in the folder.
#pragma once

#include <filesystem>
#include <optional>

#include "helper/disk/segment_folder.hpp"

namespace tp {

struct OldSegments {
  std::optional<disk::SegmentFolder> folder;
  std::vector<disk::Place> entries;  // In the order in which they were written.
  std::vector<disk::Place> new_entries;
  Result<> whole;  // Fails if pages could not be read, so that either list may lack entries.
};

Result<OldSegments> find_old_segments(const std::filesystem::path& helper);
Result<bool> has_old_votes(const std::filesystem::path& folder);
// Moves those segments to `earlier-votes/`, since nothing may prove that they were migrated to the right
// store.
Result<> retire_old_votes(const std::filesystem::path& folder);

}  // namespace tp
