#include "hold/disk_watch.hpp"

#include <spdlog/spdlog.h>

#include "hold/pack_rules.hpp"

namespace tp {
namespace {

constexpr Duration kProbeInterval = 500ms;
constexpr Duration kDistrust = 5s;  // After a failure, since a dying disk fails only now and then.

}  // namespace

DiskWatch::DiskWatch(Node& node, Journal& journal, const Holdings& holdings, const Stripes& stripes)
    : node_(node), journal_(journal), holdings_(holdings), stripes_(stripes) {
  scope_.spawn(run());
}

std::optional<Journal::EntryId> DiskWatch::any_entry() const {
  for (const auto& [step, batch] : holdings_.batches()) {
    for (const auto& [version, held] : batch) {
      if (held->entry) return held->entry;
    }
  }
  return stripes_.by_step().empty() ? std::nullopt : stripes_.by_step().begin()->second.front()->entry;
}

void DiskWatch::note_failure(std::string_view why, Instant until) {
  if (!fails()) spdlog::error("the disk fails, so other helpers will see to this one's records: {}", why);
  node_.count("disk_probe_failed");
  fails_until_ = until;
}

Task<> DiskWatch::run() {
  for (;;) {
    co_await sleep(node_.loop, kProbeInterval);
    const std::optional<Journal::EntryId> entry = any_entry();
    if (!entry) continue;
    const Inbox<Result<>> outcomes(node_.loop);
    journal_.probe(*entry, outcomes.sink());
    // In two parts, so that a helper which was itself held up does not blame its disk.
    std::optional<Result<>> outcome = co_await outcomes.within(kPartnerPatience - kProbeInterval);
    if (!outcome) outcome = co_await outcomes.within(kProbeInterval);
    if (!outcome) {
      note_failure("a read hangs", Instant::max());
      outcome = co_await outcomes;
      fails_until_ = node_.loop.now() + kProbeInterval;
    }
    if (!*outcome) note_failure(outcome->error().message, node_.loop.now() + kDistrust);
  }
}

}  // namespace tp
