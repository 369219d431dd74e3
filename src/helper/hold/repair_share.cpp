#include "helper/hold/repair_share.hpp"

#include <utility>

namespace tp {
namespace {

constexpr uint64_t kNewBytesForOne = 10;  // Of repair. So a loss adds under a second to a burst of ten.
constexpr Duration kRecent = kMostLate;
constexpr Duration kHeadStart = kRecent / 2;  // Of the links' time. A small repair does not wait at all.
constexpr Duration kLongestSharing = 10s;     // A load that never pauses must not keep blocks exposed.

}  // namespace

void RepairShare::forget_old(Instant now) {
  for (; !recent_.empty() && now - recent_.front().first > kRecent; recent_.pop_front())
    recent_bytes_ -= recent_.front().second;
  if (recent_.empty()) credit_ = 0;
}

void RepairShare::add_credit(uint64_t bytes) {
  const uint64_t most = recent_bytes_ / (kRecent / kHeadStart);
  credit_ = std::min(credit_ + static_cast<int64_t>(bytes), static_cast<int64_t>(most));
}

void RepairShare::note_new_bytes(uint64_t bytes, bool intake_is_pressed, Instant now) {
  // Senders falter just when a helper is lost, and a moment at full speed would start seconds of work.
  if (intake_is_pressed) pressed_until_ = now + kIdleTime;
  forget_old(now);
  recent_.emplace_back(now, bytes);
  recent_bytes_ += bytes;
  add_credit(bytes / kNewBytesForOne);
}

bool RepairShare::applies(Instant now) {
  forget_old(now);
  return !recent_.empty() && now < pressed_until_ &&
         (yields_since_ == Instant::max() || now - yields_since_ < kLongestSharing);
}

uint64_t RepairShare::job_bytes() const {
  return credit_ <= 0 ? 0 : std::min<uint64_t>(credit_, 1 + recent_bytes_ / (kRecent / kQueueSlack));
}

void RepairShare::note_begun(uint64_t bytes, Instant now) {
  yields_since_ = std::min(yields_since_, now);
  credit_ -= static_cast<int64_t>(bytes);
}

void RepairShare::note_ended(uint64_t bytes, Duration took) {
  const double came_meanwhile = static_cast<double>(recent_bytes_) * to_seconds(took) / to_seconds(kRecent);
  if (static_cast<double>(bytes) > kLateFactor * came_meanwhile) add_credit(bytes);
}

}  // namespace tp
