#include "helper/core/membership.hpp"

#include <spdlog/spdlog.h>

#include "common/env/address.hpp"

namespace tp {
namespace {

constexpr Duration kJoinPause = 300ms;
constexpr int kMostUnseenAnswers = 3;  // Each is awaited for about 3 s.
constexpr Duration kLongestWatchLag = 3s;

HelperState wanted_state(const Node& node) {
  return node.draining() ? HelperState::kDraining : HelperState::kActive;
}

std::vector<Incarnation> incarnations_before(Incarnation own, const HelperEntry& listed) {
  constexpr size_t kMost = 8;
  std::vector<Incarnation> former = listed.former;
  if (listed.identity.incarnation != own) former.push_back(listed.identity.incarnation);
  if (former.size() > kMost) former.erase(former.begin());
  return former;
}

// The watch brings the outcome, or the entry that won instead.
Instant retry_after(Loop& loop, const Result<KvOutcome>& outcome) {
  return loop.now() + (outcome ? 10 : 1) * jittered(loop, kJoinPause);
}

}  // namespace

Membership::Membership(Node& node, Kv& kv, StoreProof& proof, FailureSetting known, int64_t pid,
                       std::string dir, uint64_t staging_bytes, std::function<bool()> takes_no_votes)
    : node_(node),
      proof_(proof),
      known_(known),
      pid_(pid),
      dir_(std::move(dir)),
      staging_bytes_(staging_bytes),
      changed_(node.loop) {
  node_.directory.observe([this] {
    if (const HelperEntry* own = node_.directory.helper(node_.self.incarnation)) joined_ = own->modified;
    changed_.ring();
  });
  proof_.observe([this] { changed_.ring(); });
  kv.hold(keys::alive(node_.self.incarnation), node_.self.id);
  scope_.spawn(maintain());
  scope_.spawn(watch_disk(std::move(takes_no_votes)));
}

// Every helper hears of a changed entry, so it takes two looks that agree.
Task<> Membership::watch_disk(std::function<bool()> takes_no_votes) {
  constexpr Duration kPeriod = 1s;
  for (bool last = false;;) {
    co_await sleep(node_.loop, kPeriod);
    const bool now = takes_no_votes();
    if (std::exchange(last, now) == now && std::exchange(takes_no_votes_, now) != now) changed_.ring();
  }
}

bool Membership::in_effect() const {
  const HelperEntry* entry = node_.directory.helper(node_.self.incarnation);
  return entry != nullptr && entry->state == wanted_state(node_);
}

bool Membership::is_up_to_date() const {
  const HelperEntry* entry = node_.directory.helper(node_.self.incarnation);
  return in_effect() && entry->anchor == proof_.anchor() && entry->takes_no_votes == takes_no_votes_;
}

// Before it joins, so that no sender has a view of it that asks for too few copies.
Task<> Membership::restore_failures() {
  while (!node_.directory.loaded()) co_await changed_;
  while (!leaving_ && node_.directory.failures_entry().setting < known_) {
    const FailuresEntry entry{known_, node_.directory.failures_entry().modified};
    const Result<KvOutcome> outcome = co_await node_.transact(replace(entry));
    const Instant retry = retry_after(node_.loop, outcome);
    while (node_.loop.now() < retry && node_.directory.failures_entry().modified == entry.modified)
      co_await changed_.until(retry);
  }
}

// Every write is conditional, so one that an earlier incarnation left in flight cannot undo a later one.
Task<> Membership::maintain() {
  co_await restore_failures();
  bool has_waited = false;
  int unseen = 0;  // Answers in a row.
  while (!leaving_) {
    if (!node_.directory.loaded() || is_up_to_date() || pool_is_foreign()) {
      co_await changed_;
      continue;
    }
    const HelperEntry* now = node_.directory.helper(node_.self.id);
    // An entry that is older than its own has come from a backup.
    const bool is_anothers = now != nullptr && now->identity.incarnation != node_.self.incarnation &&
                             (joined_ ? now->modified > *joined_ : is_of_another_folder(*now));
    if (is_anothers && !joined_ && !node_.draining()) {
      if (!std::exchange(has_waited, true)) {
        spdlog::warn("the helper at {} has the id '{}'; this one joins once that has gone",
                     now->identity.address, node_.self.id);
      }
      co_await changed_;
      continue;
    }
    if (is_anothers) {
      spdlog::error("another helper, at {}, has joined as '{}'; this one takes no further part",
                    now->identity.address, node_.self.id);
      displaced_ = true;
      co_return;
    }
    if (!joined_ && !proof_.may_join()) {
      co_await changed_.within(kJoinPause);
      continue;
    }
    HelperEntry entry{node_.self, wanted_state(node_), pid_, dir_, modified(), kWireVersion};
    entry.anchor = proof_.anchor();
    entry.staging_bytes = staging_bytes_;
    entry.takes_no_votes = takes_no_votes_;
    if (entry.anchor != Incarnation{}) {
      entry.store = proof_.store();
      entry.store_location = proof_.location();
    } else if (now != nullptr && now->wire_version >= kFirstLevel) {
      entry.store = now->store;
      entry.store_location = now->store_location;
    }
    if (now != nullptr) entry.former = incarnations_before(node_.self.incarnation, *now);
    asked_to_join_ = true;
    const Result<KvOutcome> outcome = co_await node_.transact(replace(entry));
    const Instant retry = retry_after(node_.loop, outcome);
    while (node_.loop.now() < retry && modified() == entry.modified) co_await changed_.until(retry);
    unseen = outcome && !joined_ && modified() == entry.modified ? unseen + 1 : 0;
    if (unseen == kMostUnseenAnswers) on_copy_astray();
  }
}

// True if its helper may be at work. One in this very folder has ended, since the folder is locked.
bool Membership::is_of_another_folder(const HelperEntry& entry) const {
  return node_.directory.state_of(entry) <= HelperState::kDraining &&
         entry.identity.address != node_.self.address &&
         (entry.dir != dir_ || host_of(entry.identity.address) != host_of(node_.self.address));
}

// Its helpers would send this one work, and be refused.
bool Membership::pool_is_foreign() const {
  const Directory& directory = node_.directory;
  const auto is_foreign = [&](const auto& item) { return directory.is_foreign(item.second); };
  if (!serves_level(directory.level())) return true;
  return !joined_ && directory.ring().empty() && std::ranges::any_of(directory.helpers(), is_foreign);
}

Revision Membership::modified() const {
  const HelperEntry* entry = node_.directory.helper(node_.self.id);
  return entry != nullptr ? entry->modified : 0;
}

Task<> Membership::leave() {
  leaving_ = true;
  const std::string key = keys::helper(node_.self.id);
  // It holds nothing now, so if etcd stays away the entry is only clutter.
  for (int tries = 0; tries < 3 && !displaced_; ++tries) {
    const Revision known = modified();
    const KvTransaction removal = removal_of(key, known);
    const Result<KvOutcome> outcome = co_await node_.transact(removal);
    if (outcome && outcome->won) break;
    // A write of its own may have been under way. The watch brings that, and may lag.
    const Instant retry = node_.loop.now() + kLongestWatchLag;
    do {
      co_await sleep(node_.loop, kJoinPause);
    } while (outcome && node_.loop.now() < retry && modified() == known);
    if (node_.directory.helper(node_.self.incarnation) == nullptr) break;
  }
}

}  // namespace tp
