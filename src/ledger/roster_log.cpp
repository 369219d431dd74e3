#include "ledger/roster_log.hpp"

namespace tp {
namespace {

constexpr size_t kMostEntries = 16;  // Each may keep a segment from reuse for as long as the run lives.

}  // namespace

void RosterLog::note(const std::vector<Visit>& visits, std::function<void(Result<>)> done) {
  std::vector<Visit> news;
  for (const Visit& visit : visits) {
    if (roster_.note(visit)) news.push_back(visit);
  }
  // A visit that is repeated may be part of a write that has not ended well.
  const bool is_synced = news.empty() && under_way_ == 0 && !has_failed_;
  if (visits.empty() || is_synced) return done({});
  const bool is_whole = has_failed_ || writes_ >= kMostEntries;
  writes_ = is_whole ? 1 : writes_ + 1;
  ++under_way_;
  write_(is_whole ? roster_.visits() : std::move(news),
         [this, is_whole, done = std::move(done)](const Result<Journal::EntryId>& entry) {
           --under_way_;
           has_failed_ = !entry || (has_failed_ && !is_whole);
           if (entry && is_whole) release();
           if (entry) entries_.push_back(*entry);
           if (discarded_) release();
           done(has_failed_ ? fail(Code::kUnavailable, "cannot write the run's roster") : Result<>());
         });
}

void RosterLog::load(const std::vector<Visit>& visits, Journal::EntryId entry) {
  for (const Visit& visit : visits) roster_.note(visit);
  entries_.push_back(entry);
  if (discarded_) release();
}

void RosterLog::discard() {
  discarded_ = true;
  release();
}

void RosterLog::release() {
  for (const Journal::EntryId entry : std::exchange(entries_, {})) journal_.release(entry);
}

}  // namespace tp
