#include "helper/relay/replica.hpp"

#include <algorithm>
#include <ranges>
#include <unordered_set>

#include "helper/node/entries.hpp"

namespace tp {

std::optional<KvUpdate> Replica::absorb(KvUpdate update) {
  if (update.revision <= revision_) return std::nullopt;
  if (update.reset) {
    rows_.clear();
    log_.clear();
    log_start_ = update.revision;
  } else {
    std::erase_if(update.changes, [this](const KvChange& change) { return change.modified <= revision_; });
    log_.insert(log_.end(), update.changes.begin(), update.changes.end());
  }
  for (const KvChange& change : update.changes) {
    if (change.value) {
      rows_[change.key] = change;
    } else {
      rows_.erase(change.key);
    }
  }
  for (; log_.size() > most_changes_; log_.pop_front()) log_start_ = log_.front().modified;
  revision_ = update.revision;
  return update;
}

bool Replica::is_contradicted_by(const KvUpdate& listing) const {
  if (!listing.reset || listing.revision <= revision_) return false;
  std::unordered_set<std::string_view> listed;
  bool may_have_deleted = false;
  for (const KvChange& row : listing.changes) {
    listed.insert(row.key);
    if (row.modified > revision_) {
      may_have_deleted |= row.key == keys::kBarrier;
      continue;
    }
    const auto own = rows_.find(row.key);
    if (own == rows_.end() || own->second.modified != row.modified || own->second.value != row.value)
      return true;
  }
  return std::ranges::any_of(rows_ | std::views::keys, [&](const std::string& key) {
    const bool may_go =
        key.starts_with(keys::kAlive) || key.starts_with(keys::kEarlierRuns) ||
        (may_have_deleted && (key.starts_with(keys::kHelpers) || key.starts_with(keys::kRuns)));
    return !may_go && !listed.contains(key);
  });
}

KvUpdate Replica::since(Revision after) const {
  KvUpdate update{.reset = after < log_start_, .revision = revision_};
  if (update.reset) {
    update.changes.reserve(rows_.size());
    for (const auto& [key, row] : rows_) update.changes.push_back(row);
  } else {
    update.changes.assign(std::ranges::upper_bound(log_, after, {}, &KvChange::modified), log_.end());
  }
  return update;
}

}  // namespace tp
