#include "helper/ledger/roster_log.hpp"

namespace tp {

const RosterLog::Layer& RosterLog::add_layer(const std::vector<Visit>& visits) {
  layers_.push_back({.first_write = writes_});
  for (const Visit& visit : visits) layers_.back().roster.note(visit);
  while (layers_.size() > 1) {
    Roster& below = layers_[layers_.size() - 2].roster;
    if (!has_failed_ && below.size() > 2 * layers_.back().roster.size()) break;
    for (const Visit& visit : layers_.back().roster.visits()) below.note(visit);
    layers_.pop_back();
  }
  return layers_.back();
}

void RosterLog::note(const std::vector<Visit>& visits, std::function<void(Result<>)> done) {
  if (!done) done = [](const Result<>& /*synced*/) {};
  std::vector<Visit> news;
  for (const Visit& visit : visits) {
    if (roster_.note(visit)) news.push_back(visit);
  }
  // A visit that is repeated may be part of a write that has not ended well.
  const bool is_synced = news.empty() && under_way_ == 0 && !has_failed_;
  if (visits.empty() || is_synced) return done({});
  const Layer& layer = add_layer(news);
  ++under_way_;
  write_(layer.roster.visits(), [this, is_whole = has_failed_, first = layer.first_write, number = writes_++,
                                 done = std::move(done)](const Result<Journal::EntryId>& entry) {
    --under_way_;
    has_failed_ = !entry || (has_failed_ && !is_whole);
    if (entry) release(first, number);
    if (entry) entries_[number] = *entry;
    if (discarded_) discard();
    done(has_failed_ ? fail(Code::kUnavailable, "cannot write the run's roster") : Result<>());
  });
}

void RosterLog::load(const std::vector<Visit>& visits, Journal::EntryId entry) {
  for (const Visit& visit : visits) roster_.note(visit);
  add_layer(visits);
  entries_[writes_++] = entry;
  if (discarded_) discard();
}

void RosterLog::discard() {
  discarded_ = true;
  release(0, writes_);
}

void RosterLog::release(uint64_t first_write, uint64_t end) {
  for (auto entry = entries_.lower_bound(first_write); entry != entries_.end() && entry->first < end;
       entry = entries_.erase(entry))
    journal_.release(entry->second);
}

}  // namespace tp
