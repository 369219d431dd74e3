#include "operator/migrate/old_journal.hpp"

#include <unistd.h>

#include "common/format/envelope.hpp"
#include "common/net/event_loop.hpp"
#include "helper/disk/segment_journal.hpp"
#include "helper/ledger/messages.hpp"
#include "helper/setup/old_votes.hpp"

namespace tp::migrate {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kSegmentBytes = uint64_t{1} << 20;

// Each entry was sound when its segment was scanned, so any failure to read it is the disk's.
template <class Part, class Take>
Result<> read_each(const OldSegments& found, std::span<const disk::Place> places, FileKind kind, Take take) {
  if (!found.folder) return {};
  if (!found.whole) {
    return fail(Code::kUnavailable, "{}. Try again. If that lasts, move `votes` out of that helper's folder",
                found.whole.error().message);
  }
  for (const disk::Place& place : places) {
    const Result<Buffer> bytes = found.folder->read(place);
    if (!bytes) return fail(bytes.error());
    Result<Part> part = unwrap<Part>(kind, bytes->span());
    if (!part && part.error().code != Code::kCorrupt) return fail(part.error());
    if (part) take(std::move(*part));
  }
  return {};
}

Result<> remove_durably(const fs::path& folder, const std::set<disk::Salt>& segments) {
  const Result<disk::SegmentFolder> votes = disk::SegmentFolder::open(folder / "votes");
  if (!votes) return fail(votes.error());
  const int number = votes->descriptor().number();
  for (const disk::Salt segment : segments) {
    if (::unlinkat(number, disk::segment_name(segment).c_str(), 0) != 0 || ::fsync(number) != 0)
      return votes->failure("remove", segment, {errno, std::generic_category()});
  }
  return {};
}

Result<> append_votes(const fs::path& folder, std::vector<Buffers> entries) {
  if (entries.empty()) return {};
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

}  // namespace

Result<FolderVotes> read_votes(const fs::path& folder) {
  const Result<OldSegments> found = find_old_segments(folder);
  if (!found) return fail(found.error());
  FolderVotes votes;
  const auto take_old = [&](OldPart part) { votes.old.push_back(std::move(part)); };
  const auto take_new = [&](const LedgerPart& part) {
    if (part.window != 0) votes.epochs.insert(part.epoch.id);
  };
  return read_each<OldPart>(*found, found->entries, FileKind::kLedgerEntry, take_old)
      .and_then(
          [&] { return read_each<LedgerPart>(*found, found->new_entries, FileKind::kLedgerCopy, take_new); })
      .map([&] { return std::move(votes); });
}

Result<> write_votes(const fs::path& folder, std::vector<Buffers> entries, const std::set<RunId>& unlinked) {
  std::set<disk::Salt> outdated;
  const Result<> read = find_old_segments(folder).and_then([&](const OldSegments& found) {
    std::vector<Buffers> kept;
    bool has_leftovers = false;
    const auto sort_out = [&](const LedgerPart& part) {
      if (unlinked.contains(part.run)) {
        has_leftovers = true;
      } else {
        kept.push_back({wrap(FileKind::kLedgerCopy, part)});
      }
    };
    return read_each<LedgerPart>(found, found.new_entries, FileKind::kLedgerCopy, sort_out).map([&] {
      if (!has_leftovers) return;
      std::ranges::move(kept, std::back_inserter(entries));
      for (const disk::Place& place : found.new_entries) outdated.insert(place.segment);
    });
  });
  return read.and_then([&] { return append_votes(folder, std::move(entries)); }).and_then([&] {
    return outdated.empty() ? Result<>() : remove_durably(folder, outdated);
  });
}

}  // namespace tp::migrate
