#include "helper/stage/credit.hpp"

#include <cmath>

namespace tp {
namespace {

FairQueue::Entry entry_of(uint64_t id, const Credit::Request& request) {
  return {request.step, request.since, id, request.bytes};
}

}  // namespace

Credit::~Credit() {
  for (const auto& [id, waiting] : waiting_) loop_.cancel(waiting.timer);
  for (const auto& [id, grant] : grants_) loop_.cancel(grant.timer);
}

void Credit::ask(uint64_t id, Request request) {
  const Instant now = loop_.now();
  if (request.goes_first) {
    first_.push_back(id);
  } else {
    queue_.add(request.user, request.run, request.step_bytes, entry_of(id, request), now);
  }
  waiting_[id] = {std::move(request)};
  pump();
  const auto waiting = waiting_.find(id);
  if (waiting == waiting_.end()) return;
  if (may_pass(waiting->second.request)) return grant(id, passing_);
  if (oldest_grant() > window_.horizon() + kCreditLife) return refuse(id);  // The disk is far behind.
  waiting->second.timer = loop_.at(now + kLongestHold, [this, id] { refuse(id); });
  const double windows_in_a_hold = to_seconds(kLongestHold) / to_seconds(window_.horizon());
  const auto room = static_cast<uint64_t>(windows_in_a_hold * static_cast<double>(window_.limit(now)));
  while (!queue_.empty() && queue_.bytes() - queue_.back().bytes > room) refuse(queue_.back().id);
}

// A slow disk frees its window in lumps, so whoever is first in line may still be refused time after time.
// That evens out between large runs, but would keep a small one waiting as long as they do, and give
// a user a share for each of their senders.
bool Credit::may_pass(const Request& request) const {
  const bool is_small = request.step_bytes > 0 && request.step_bytes <= kLeastCredit;
  return passing_ < kPieceBytes && (is_small || request.is_urgent || queue_.is_overtaken(request.user));
}

std::optional<uint64_t> Credit::next() const {
  if (!first_.empty()) return first_.front();
  const bool takes_raw = hooks_.takes_raw();
  const FairQueue::Entry* entry = queue_.first(
      [&](const FairQueue::Entry& each) { return takes_raw || !waiting_.at(each.id).request.is_raw; });
  return entry == nullptr ? std::nullopt : std::optional(entry->id);
}

void Credit::pump() {
  if (std::exchange(pumping_, true)) return;
  while (!waiting_.empty() && in_flight_ < window_.limit(loop_.now())) {
    const std::optional<uint64_t> id = next();
    if (!id) break;
    grant(*id, in_flight_);
  }
  pumping_ = false;
  note_load();
}

Credit::Request Credit::take_out(uint64_t id) {
  Waiting waiting = std::move(waiting_.extract(id).mapped());
  loop_.cancel(waiting.timer);
  if (waiting.request.goes_first) {
    first_.remove(id);
  } else {
    queue_.remove(waiting.request.user, waiting.request.run, entry_of(id, waiting.request));
  }
  return std::move(waiting.request);
}

void Credit::grant(uint64_t id, uint64_t& account) {
  const Instant now = last_use_ = loop_.now();
  if (const Request& request = waiting_.at(id).request; !request.goes_first)
    queue_.charge(request.user, request.run, static_cast<double>(request.bytes), now);
  const uint64_t bytes = take_out(id).bytes;
  account += bytes;
  // The piece may still come, but a slow or paused sender must not keep others out.
  const Loop::TimerId lapse = loop_.at(now + kCreditLife, [this, id] {
    release(grants_.at(id));
    pump();
  });
  grants_[id] = {bytes, now, &account, lapse};
  hooks_.on_granted(id);
}

void Credit::refuse(uint64_t id) {
  const Instant now = loop_.now();
  const double share = static_cast<double>(take_out(id).bytes) / static_cast<double>(window_.limit(now));
  booked_until_ = std::max(booked_until_, now) + from_seconds(share * to_seconds(window_.horizon()));
  booked_until_ = std::min(booked_until_, now + kMostLate);
  note_load();
  hooks_.on_refused(id, std::max({booked_until_ - now, oldest_grant(), kRetryPause}));
}

void Credit::note_arrived(uint64_t id) {
  if (const auto grant = grants_.find(id); grant != grants_.end()) loop_.cancel(grant->second.timer);
}

void Credit::note_synced(uint64_t id) {
  const auto grant = grants_.find(id);
  if (grant == grants_.end()) return;
  window_.note_delivered(loop_.now(), grant->second.bytes, loop_.now() - grant->second.when);
  drop(id);
}

void Credit::drop(uint64_t id) {
  if (waiting_.contains(id)) take_out(id);
  if (auto grant = grants_.extract(id)) release(grant.mapped());
  pump();
}

void Credit::release(Grant& grant) {
  loop_.cancel(grant.timer);
  if (uint64_t* account = std::exchange(grant.counts_in, nullptr)) *account -= grant.bytes;
}

// Ids count up, and requests wait only briefly, so the first that counts is about the oldest.
Duration Credit::oldest_grant() const {
  const auto oldest =
      std::ranges::find_if(grants_, [](const auto& item) { return item.second.counts_in != nullptr; });
  return oldest == grants_.end() ? 0ms : loop_.now() - oldest->second.when;
}

double Credit::occupancy() const {
  const double kept = std::exp(-to_seconds(loop_.now() - last_load_) / to_seconds(kCreditLife));
  return std::lerp(is_occupied_ ? 1.0 : 0.0, occupancy_, kept);
}

void Credit::note_load() {
  occupancy_ = occupancy();
  last_load_ = loop_.now();
  is_occupied_ = !grants_.empty();  // On a full link, grants lapse.
  busy_time_ = busy_time();
  busy_since_ = in_flight_ > 0 || !waiting_.empty() ? std::optional(loop_.now()) : std::nullopt;
}

Duration Credit::busy_time() const { return busy_time_ + (busy_since_ ? loop_.now() - *busy_since_ : 0ms); }

}  // namespace tp
