#include "helper/setup/old_votes.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "common/format/envelope.hpp"

namespace tp {

namespace fs = std::filesystem;

Result<OldSegments> find_old_segments(const fs::path& helper) {
  OldSegments found;
  if (std::error_code error; !fs::exists(helper / "votes", error) && !error) return found;
  Result<disk::SegmentFolder> folder = disk::SegmentFolder::open(helper / "votes");
  const Result<std::vector<disk::Salt>> segments = folder.and_then(&disk::SegmentFolder::list);
  if (!segments) return fail(segments.error());
  for (const disk::Salt segment : *segments) {
    const Result<disk::SegmentFolder::Recovered> recovered = folder->recover(segment);
    if (!recovered) return fail(recovered.error());
    if (recovered->unreadable_pages > 0)
      found.whole = folder->failure("read", segment, std::make_error_code(std::errc::io_error));
    if (recovered->entries.empty()) continue;
    const Result<Buffer> first = folder->read({recovered->entries.front(), segment});
    if (!first) return fail(first.error());
    auto& places = envelope_size(FileKind::kLedgerEntry, first->span()) ? found.entries : found.new_entries;
    for (const disk::FoundEntry& entry : recovered->entries) places.push_back({entry, segment});
  }
  std::ranges::sort(found.entries, {},
                    [](const disk::Place& at) { return std::pair(at.generation, at.offset); });
  found.folder = std::move(*folder);
  return found;
}

Result<bool> has_old_votes(const fs::path& folder) {
  return find_old_segments(folder).map([](const OldSegments& found) { return !found.entries.empty(); });
}

// The move need not be durable: a segment that comes back only asks for the migration to be repeated.
Result<> retire_old_votes(const fs::path& folder) {
  const Result<OldSegments> found = find_old_segments(folder);
  if (!found) return fail(found.error());
  const std::optional<disk::SegmentFolder>& opened = found->folder;
  if (!opened) return {};
  const disk::SegmentFolder& votes = *opened;
  const fs::path kept = folder / "earlier-votes";
  std::optional<disk::Salt> last;
  for (const disk::Place& place : found->entries) {
    if (std::exchange(last, place.segment) == place.segment) continue;
    ::mkdir(kept.c_str(), S_IRWXU);
    const std::string name = disk::segment_name(place.segment);
    // Root may do this in another's folder.
    const auto moved = Descriptor::open(AT_FDCWD, kept, O_RDONLY | O_DIRECTORY | O_NOFOLLOW)
                           .and_then([&](const Descriptor& to) {
                             return outcome_of(::renameat(votes.descriptor().number(), name.c_str(),
                                                          to.number(), name.c_str()));
                           });
    if (!moved && moved.error() != std::errc::cross_device_link)
      return votes.failure("move", place.segment, moved.error());
    if (!moved) votes.remove(place.segment);
  }
  return {};
}

}  // namespace tp
