#include "helper/node/directory.hpp"

#include <spdlog/spdlog.h>

#include <charconv>

namespace tp {
namespace {

constexpr size_t kMostRemembered = 32'768;

uint64_t ring_place(const Identity& helper) { return checksum(bytes_of(helper.id)); }

Incarnation incarnation_in(std::string_view key) {
  uint64_t number = 0;
  std::from_chars(key.data() + keys::kAlive.size(), key.data() + key.size(), number, 16);
  return Incarnation{number};
}

RunId name_in(std::string_view folder, RunUid uid) {
  const size_t slash = folder.find('/');
  return {layout::unescape(folder.substr(0, slash)).value_or(""),
          layout::unescape(folder.substr(slash + 1)).value_or(""), uid};
}

RunId run_in(std::string_view key) {
  key.remove_prefix(keys::kRuns.size());
  const size_t last = key.rfind('/');
  uint64_t uid = 0;
  std::from_chars(key.data() + last + 1, key.data() + key.size(), uid, 16);
  return name_in(key.substr(0, last),
                 key.ends_with(keys::kOwnFolderSuffix) ? RunUid(uid) : RunUid::of_earlier_release(uid));
}

template <class Entry>
std::optional<Entry> parse(const KvChange& change) {
  if (!change.value) return std::nullopt;
  Result<Entry> entry = deserialize<Entry>(bytes_of(*change.value));
  if (!entry) {
    spdlog::error("ignoring etcd key {}: {}", change.key, entry.error().message);
    return std::nullopt;
  }
  entry->modified = change.modified;
  return std::move(*entry);
}

FailuresEntry failures_in(const KvChange& change) {
  const std::optional<FailuresEntry> entry = parse<FailuresEntry>(change);
  return entry && entry->setting.is_valid() ? *entry
                                            : FailuresEntry{.modified = change.value ? change.modified : 0};
}

}  // namespace

void Directory::apply(const KvUpdate& update) {
  changed_runs_.clear();
  departed_.clear();
  if (update.reset) {
    for (const auto& [id, entry] : helpers_) departed_.push_back(entry.identity);
    while (!hints_.empty()) drop_hint(RunId(hints_.begin()->first));
    helpers_.clear();
    by_incarnation_.clear();
    ring_ = by_age_ = {};
    active_in_domain_.clear();
    alive_.clear();
    anchor_ = {};
    failures_ = {};
    level_ = {};
    revoked_.clear();
  }
  helpers_changed_ = revoked_changed_ = update.reset;
  for (const KvChange& change : update.changes) {
    if (change.key == keys::kBarrier) continue;
    if (change.key == keys::anchor()) {
      anchor_ =
          parse<HelperEntry>(change).value_or(HelperEntry{.modified = change.value ? change.modified : 0});
      continue;
    }
    if (change.key.starts_with(keys::kRuns)) {
      apply_run(change);
      continue;
    }
    if (change.key.starts_with(keys::kEarlierRuns)) continue;
    if (change.key.starts_with(keys::kRevoked)) {
      apply_revocation(change);
      continue;
    }
    helpers_changed_ = true;
    // Not the update's revision, so that helpers which batch changes differently still name one view alike.
    view_version_ = std::max(view_version_, change.modified);
    if (change.key.starts_with(keys::kHelpers)) {
      apply_helper(change);
    } else if (change.key.starts_with(keys::kAlive)) {
      apply_lease(change);
    } else if (change.key == keys::kFailures) {
      failures_ = failures_in(change);
    } else if (change.key == keys::kLevel) {
      level_ = parse<LevelEntry>(change).value_or(LevelEntry{.modified = change.value ? change.modified : 0});
    }
  }
  std::erase_if(departed_, [this](const Identity& old) { return helper(old.incarnation) != nullptr; });
  if (helpers_changed_) view_.reset();
  loaded_ = true;
  revision_ = update.revision;
  tell_observers();
}

void Directory::tell_observers() {
  invariant(!std::exchange(is_telling_, true), "no observer changes the directory");
  for (const auto& observer : observers_) observer();
  is_telling_ = false;
}

void Directory::tell_of(const RunId& id) {
  changed_runs_ = {id};
  departed_.clear();
  helpers_changed_ = revoked_changed_ = false;
  tell_observers();
}

void Directory::learn(RunEntry run) {
  const RunId id = run.declaration.id;
  RunRef& known = runs_[id];
  if (known && !run.ledger.outranks(known->ledger)) return;
  known = std::make_shared<const RunEntry>(std::move(run));
  tell_of(id);
}

void Directory::learn(const RunId& id, const Epoch& epoch) {
  const RunRef known = run(id);
  if (!known || !epoch.outranks(known->ledger)) return;
  RunEntry later = *known;
  later.ledger = epoch;
  learn(std::move(later));
}

void Directory::forget(const RunId& id) {
  if (const auto gone = runs_.extract(id)) tell_of(gone.key());
}

void Directory::apply_helper(const KvChange& change) {
  const HelperId id = change.key.substr(keys::kHelpers.size());
  if (const HelperEntry* old = helper(id)) {
    if (old->modified <= revision_) departed_.push_back(old->identity);
    by_incarnation_.erase(old->identity.incarnation);
    set_active(*old, false);
    helpers_.erase(id);
  }
  if (std::optional<HelperEntry> parsed = parse<HelperEntry>(change)) {
    const HelperEntry& entry = helpers_[id] = std::move(*parsed);
    by_incarnation_[entry.identity.incarnation] = &entry;
    for (const Incarnation former : entry.former) remember(former);
    remember(entry.identity.incarnation);
    take_in(entry);
  }
}

void Directory::remember(Incarnation incarnation) {
  if (remembered_.insert(incarnation).second) remembered_by_age_.push_back(incarnation);
  if (remembered_.size() <= kMostRemembered) return;
  remembered_.erase(remembered_by_age_.front());
  remembered_by_age_.pop_front();
}

bool Directory::has_listed(Incarnation incarnation) const {
  return remembered_.contains(incarnation) || by_incarnation_.contains(incarnation);
}

void Directory::apply_lease(const KvChange& change) {
  const Incarnation incarnation = incarnation_in(change.key);
  if (change.value) {
    alive_.insert(incarnation);
  } else {
    alive_.erase(incarnation);
  }
  if (const HelperEntry* entry = helper(incarnation)) take_in(*entry);
}

void Directory::take_in(const HelperEntry& entry) {
  set_active(entry, state_of(entry) == HelperState::kActive);
  if (!is_foreign(entry)) return;
  spdlog::error(
      "helper '{}' at {} speaks wire version {} and this one version {}; stop it, and start it from the same "
      "release as the others",
      entry.identity.id, entry.identity.address, entry.wire_version, kWireVersion);
}

void Directory::set_active(const HelperEntry& entry, bool active) {
  if (!ring_.set(ring_place(entry.identity), entry, active)) return;
  by_age_.set(entry.modified, entry, active);
  if (active) {
    ++active_in_domain_[entry.identity.domain];
  } else if (--active_in_domain_[entry.identity.domain] == 0) {
    active_in_domain_.erase(entry.identity.domain);
  }
}

void Directory::apply_revocation(const KvChange& change) {
  const std::string token = change.key.substr(keys::kRevoked.size());
  revoked_changed_ = true;
  revoked_.erase(token);
  if (change.value) revoked_.insert(token);
}

void Directory::apply_run(const KvChange& change) {
  if (!change.value) return drop_hint(run_in(change.key));
  std::optional<RunEntry> entry = parse<RunEntry>(change);
  if (!entry) return;
  // A hint goes back only when the store has shown that the last one's chain was abandoned.
  if (const RunRef last = hint(entry->declaration.id); last && last->ledger.number > entry->ledger.number)
    drop_hint(last->declaration.id);
  const RunId& id = changed_runs_.emplace_back(entry->declaration.id);
  const RunRef& hint = hints_[id] = std::make_shared<const RunEntry>(std::move(*entry));
  if (RunRef& known = runs_[id]; !known || !known->ledger.outranks(hint->ledger)) known = hint;
}

// The run may have been resumed meanwhile.
void Directory::drop_hint(const RunId& id) {
  const auto hint = hints_.extract(id);
  const RunRef known = run(id);
  if (hint && known && known->ledger.number <= hint.mapped()->ledger.number) runs_.erase(id);
  changed_runs_.push_back(id);
}

const HelperEntry* Directory::helper(const HelperId& id) const {
  const auto found = helpers_.find(id);
  return found == helpers_.end() ? nullptr : &found->second;
}

const HelperEntry* Directory::helper(Incarnation incarnation) const {
  const auto found = by_incarnation_.find(incarnation);
  return found == by_incarnation_.end() ? nullptr : found->second;
}

HelperState Directory::state_of(const HelperEntry& entry) const {
  const bool is_heard = alive_.contains(entry.identity.incarnation) && works_with(entry.wire_version);
  return is_heard || entry.state == HelperState::kLost ? entry.state : HelperState::kSilent;
}

bool Directory::is_foreign(const HelperEntry& entry) const {
  return !works_with(entry.wire_version) && alive_.contains(entry.identity.incarnation);
}

bool Directory::is_active(Incarnation incarnation) const {
  const HelperEntry* entry = helper(incarnation);
  return entry != nullptr && state_of(*entry) == HelperState::kActive;
}

const View& Directory::view() const {
  if (!view_) {
    view_ = View{view_version_, {}};
    for (const HelperEntry* entry : ring()) {
      const Identity& helper = entry->identity;
      view_->helpers.push_back(
          view_entry(helper.address, helper.domain, static_cast<uint64_t>(helper.incarnation)));
    }
    view_->keeps_apart = domain_count() > failures() + 1;
    view_->failures = failures();
  }
  return *view_;
}

RunRef Directory::run(const RunId& id) const {
  const auto found = runs_.find(id);
  return found == runs_.end() ? nullptr : found->second;
}

RunRef Directory::find(const RunId& id, const std::set<RunUid>& other_than) const {
  RunRef newest;
  for (auto found = runs_.lower_bound(id); found != runs_.end() && id.finds(found->first); ++found) {
    if (other_than.contains(found->first.uid)) continue;
    if (!newest || newest->sequence < found->second->sequence) newest = found->second;
  }
  return newest;
}

RunRef Directory::hint(const RunId& id) const {
  const auto found = hints_.find(id);
  return found == hints_.end() ? nullptr : found->second;
}

RunId Directory::resolve(const RunId& id) const {
  const RunRef found = find(id);
  return found ? found->declaration.id : id;
}

Result<RunRef> Directory::run_for(const RunId& id, const Principal& who) const {
  RunRef entry = run(id);
  if (!entry) return fail(Code::kNotFound, "this helper has not heard of the run");
  return check_owner(id.name, entry->owner, who).map([&] { return entry; });
}

Result<RunRef> Directory::writable_run(const RunId& id, const Principal& who) const {
  Result<RunRef> entry = run_for(id, who);
  if (entry && (*entry)->closed()) return fail(closed_error(id));
  return entry;
}

Result<> check_owner(const std::string& name, const std::string& owner, const Principal& who) {
  if (who.is_pool() || who.user == owner) return {};
  return fail(Code::kDenied, "simulation '{}' belongs to another user; choose another name", name);
}

}  // namespace tp
