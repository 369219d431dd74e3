#include "operator/migrate/old_journal.hpp"

#include "common/format/envelope.hpp"
#include "common/net/event_loop.hpp"
#include "helper/disk/segment_folder.hpp"
#include "helper/disk/segment_journal.hpp"

namespace tp::migrate {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kSegmentBytes = uint64_t{1} << 20;

struct OldSegments {
  std::optional<disk::SegmentFolder> folder;
  std::vector<disk::Place> entries;  // In the order in which they were written.
};

Result<OldSegments> find_old_segments(const fs::path& helper) {
  OldSegments found;
  if (std::error_code absent; !fs::exists(helper / "votes", absent)) return found;
  Result<disk::SegmentFolder> folder = disk::SegmentFolder::open(helper / "votes");
  const Result<std::vector<disk::Salt>> segments = folder.and_then(&disk::SegmentFolder::list);
  if (!segments) return fail(segments.error());
  for (const disk::Salt segment : *segments) {
    const Result<disk::SegmentFolder::Recovered> recovered = folder->recover(segment);
    if (!recovered) return fail(recovered.error());
    if (recovered->entries.empty()) continue;
    const Result<Buffer> first = folder->read({recovered->entries.front(), segment});
    if (!first) return fail(first.error());
    if (!envelope_size(FileKind::kLedgerEntry, first->span())) continue;
    for (const disk::FoundEntry& entry : recovered->entries) found.entries.push_back({entry, segment});
  }
  std::ranges::sort(found.entries, {},
                    [](const disk::Place& at) { return std::pair(at.generation, at.offset); });
  found.folder = std::move(*folder);
  return found;
}

}  // namespace

Result<bool> has_old_votes(const fs::path& folder) {
  return find_old_segments(folder).map([](const OldSegments& found) { return !found.entries.empty(); });
}

Result<std::vector<OldPart>> read_old_votes(const fs::path& folder) {
  const Result<OldSegments> found = find_old_segments(folder);
  if (!found) return fail(found.error());
  std::vector<OldPart> parts;
  for (const disk::Place& place : found->entries) {
    Result<OldPart> part = found->folder->read(place).and_then(
        [](const Buffer& bytes) { return unwrap<OldPart>(FileKind::kLedgerEntry, bytes.span()); });
    if (!part && part.error().code != Code::kCorrupt) return fail(part.error());
    if (part) parts.push_back(std::move(*part));
  }
  return parts;
}

// The removal need not be durable: a segment that comes back only asks for the migration to be repeated.
Result<> remove_old_votes(const fs::path& folder) {
  return find_old_segments(folder).map([](const OldSegments& found) {
    std::optional<disk::Salt> last;
    for (const disk::Place& place : found.entries) {
      if (std::exchange(last, place.segment) != place.segment) found.folder->remove(place.segment);
    }
  });
}

Result<> append_votes(const fs::path& folder, std::vector<Buffers> entries) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  const Result<std::unique_ptr<Journal>> journal =
      open_segment_journal(*loop, folder / "votes", kSegmentBytes);
  if (!journal) return fail(journal.error());
  Result<> synced;
  (*journal)->append_all(std::move(entries), [&](const Result<Journal::EntryIds>& ids) {
    if (!ids) synced = fail(ids.error());
    loop->stop();
  });
  loop->run();
  return synced;
}

}  // namespace tp::migrate
