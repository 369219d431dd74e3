#include "hold/stand_in.hpp"

namespace tp {
namespace {

constexpr uint64_t kMostParcelBytes = uint64_t{4} << 20;
constexpr uint64_t kMostBytesUnderWay = uint64_t{16} << 20;
constexpr uint64_t kLeastParcelBytes = kMostBytesUnderWay / 128;  // That one counts for.
constexpr size_t kRecordsInALook = 20'000;                        // With more it looks less often.

}  // namespace

StandIn::StandIn(Node& node, Holdings& holdings, WriteBack& write_back, Presence& presence,
                 CopyElsewhere copy)
    : node_(node), holdings_(holdings), write_back_(write_back), presence_(presence), copy_(std::move(copy)) {
  // Apart, so that a record with one copy never waits for a domain that takes none.
  for (const Cover lack : {Cover::kNone, Cover::kNear}) scope_.spawn(run(lack));
}

void StandIn::rescue(const StepName& step, std::span<const HeldRef> records) {
  for (const HeldRef& held : records) held->rescued = std::min(held->rescued, node_.loop.now());
  rescued_.insert(step);
  write_back_.take_now(step, records);
}

Task<> StandIn::run(Cover lack) {
  std::set<const Held*> under_way;
  uint64_t bytes_under_way = 0;
  const Bell ended(node_.loop);
  const auto send = [&](StepName step, std::vector<HeldRef> parcel, uint64_t bytes) -> Task<> {
    const Errand errand = lack == Cover::kNear ? Errand::kSpread : Errand::kRepair;
    bytes_under_way += bytes;
    for (const HeldRef& held : parcel) under_way.insert(held.get());
    co_await copy(step, parcel, node_.draining ? Errand::kPassOn : errand);
    for (const HeldRef& held : parcel) under_way.erase(held.get());
    bytes_under_way -= bytes;
    ended.ring();
  };
  Scope parcels;
  for (;;) {
    if (holdings_.batches().empty()) co_await write_back_.next_work();
    co_await sleep(node_.loop, kLookInterval * static_cast<int64_t>(1 + holdings_.count() / kRecordsInALook));
    std::erase_if(rescued_, [this](const StepName& step) { return !holdings_.batches().contains(step); });
    if (node_.directory.ring().size() < kCopies) continue;
    std::vector<StepName> steps(rescued_.begin(), rescued_.end());
    if (write_back_.is_stuck()) steps = holdings_.steps();
    for (const StepName& step : steps) {
      const std::vector<HeldRef> records = holdings_.of(step);
      for (auto next = records.begin(); next != records.end();) {
        while (bytes_under_way >= kMostBytesUnderWay) co_await ended;
        std::vector<HeldRef> parcel;
        uint64_t bytes = 0;
        for (; next != records.end() && bytes < kMostParcelBytes; ++next) {
          if (is_due(**next, lack) && !under_way.contains(next->get()))
            bytes += parcel.emplace_back(*next)->memory;
        }
        if (bytes > 0) parcels.spawn(send(step, std::move(parcel), std::max(bytes, kLeastParcelBytes)));
      }
    }
  }
}

bool StandIn::is_due(const Held& held, Cover lack) {
  if (held.role == Held::Role::kUnplaced || held.role == Held::Role::kGone) return false;
  const bool is_stuck = write_back_.is_stuck();
  if (!is_stuck && held.rescued > node_.loop.now() - kStoresTurn) return false;
  // A drainer counts on no earlier partner, which may be draining too and counting on this helper.
  if (node_.draining && is_stuck) return lack == Cover::kNone;
  if (cover_by(held.partners, node_, presence_) != lack) return false;
  return lack == Cover::kNone || (!node_.draining && presence_.is_there(held.packer) == false);
}

Task<> StandIn::copy(StepName step, std::vector<HeldRef> parcel, Errand errand) {
  Loaded loaded = co_await holdings_.load(std::move(parcel));
  if (loaded.held.empty()) co_return;
  const std::vector<Holders> placed = co_await copy_(std::move(loaded.records), errand);
  std::map<Holders, std::vector<HeldRef>> by_holders;
  for (size_t i = 0; i < placed.size(); ++i) {
    if (!placed[i].empty()) by_holders[placed[i]].push_back(loaded.held[i]);
  }
  for (const auto& [holders, records] : by_holders) {
    if (errand == Errand::kPassOn) {
      node_.count("record_passed_to_peers", records.size());
      holdings_.give_up(step, records, holders);
    } else {
      node_.count(errand == Errand::kSpread ? "record_spread" : "record_repaired", records.size());
      for (const HeldRef& held : records) held->add_partners(holders);
    }
  }
}

}  // namespace tp
