#include "operator/migrate/old_journal.hpp"

#include "common/format/envelope.hpp"
#include "common/net/event_loop.hpp"
#include "helper/disk/segment_journal.hpp"
#include "helper/setup/old_votes.hpp"

namespace tp::migrate {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kSegmentBytes = uint64_t{1} << 20;

}  // namespace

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
