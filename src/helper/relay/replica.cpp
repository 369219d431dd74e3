#include "helper/relay/replica.hpp"

#include <algorithm>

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
