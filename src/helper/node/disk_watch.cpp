#include "helper/node/disk_watch.hpp"

#include <spdlog/spdlog.h>

namespace tp {
namespace {

constexpr Duration kProbeInterval = 500ms;
constexpr Duration kHung = 5s;
constexpr Duration kDistrust = 5s;  // After a failure, since a dying disk fails only now and then.

}  // namespace

DiskWatch::DiskWatch(Node& node, WatchedJournal& journal, const char* contents, AnyEntry any_entry,
                     std::function<void()> on_failure)
    : node_(node),
      journal_(journal),
      contents_(contents),
      any_entry_(std::move(any_entry)),
      on_failure_(std::move(on_failure)) {
  scope_.spawn(watch_reads());
  scope_.spawn(watch_writes());
}

void DiskWatch::note_failure(std::string_view why, Instant until) {
  if (!fails())
    spdlog::error("the disk fails, so other helpers will see to this one's {}: {}", contents_, why);
  node_.count("disk_probe_failed");
  fails_until_ = until;
  fails_now_ = true;
  on_failure_();
}

Task<> DiskWatch::watch_reads() {
  for (;;) {
    co_await sleep(node_.loop, kProbeInterval);
    const std::optional<Journal::EntryId> entry = any_entry_();
    if (!entry) {
      fails_now_ = false;
      continue;
    }
    const Inbox<Result<>> outcomes(node_.loop);
    journal_.probe(*entry, outcomes.sink());
    // In two parts, so that a helper which was itself held up does not blame its disk.
    std::optional<Result<>> outcome = co_await outcomes.within(kHung - kProbeInterval);
    if (!outcome) outcome = co_await outcomes.within(kProbeInterval);
    if (!outcome) {
      note_failure("a read hangs", Instant::max());
      outcome = co_await outcomes;
      fails_until_ = node_.loop.now() + kProbeInterval;
    }
    if (!*outcome) note_failure(outcome->error().message, node_.loop.now() + kDistrust);
    fails_now_ = !*outcome;
  }
}

// Time is counted in looks, so that a helper which was itself held up does not blame its disk.
Task<> DiskWatch::watch_writes() {
  constexpr uint64_t kLeastBytesPerLook = uint64_t{4} << 20;  // A disk that is slower counts as hung.
  const WatchedJournal::Writes& writes = journal_.writes();
  for (uint64_t looks = 0;;) {
    const WatchedJournal::Writes before = writes;
    co_await sleep(node_.loop, kProbeInterval);
    looks = before.begun > before.ended && writes.ended == before.ended ? looks + 1 : 0;
    const bool hangs = looks >= kHung / kProbeInterval + writes.bytes_under_way / kLeastBytesPerLook;
    if (hangs) note_failure("a write hangs", fails_until_);
    has_hung_write_ = hangs;
    journal_.try_again();
  }
}

}  // namespace tp
