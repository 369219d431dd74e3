// How many bytes may be in flight: those delivered in the last horizon, and a floor. That is the delivered
// rate times the horizon, so it doubles with each round trip until a queue forms. No I/O.
#pragma once

#include <deque>
#include <utility>

#include "common/protocol/tuning.hpp"

namespace tp {

class Window {
 public:
  explicit Window(uint64_t floor) : most_floor_(floor), floor_(floor) {}

  void note_delivered(Instant now, uint64_t bytes, Duration latency) {
    if (now - last_ > kIdleTime) least_before_ = std::exchange(least_, latency);
    least_ = std::min(least_, latency);
    last_ = now;
    // The floor is a guess. On a slow disk it alone would build a queue that senders take for a fault.
    const uint64_t least_floor = std::min(most_floor_, kPieceBytes);
    floor_ = latency > horizon() + kCreditLife ? floor_ - std::min(bytes, floor_ - least_floor)
                                               : std::min(floor_ + bytes / kLateFactor, most_floor_);
    recent_.emplace_back(now, bytes);
    recent_bytes_ += bytes;
  }

  [[nodiscard]] uint64_t limit(Instant now) {
    for (; !recent_.empty() && now - recent_.front().first > horizon(); recent_.pop_front())
      recent_bytes_ -= recent_.front().second;
    return recent_bytes_ + floor_;
  }

  // The least latency counts twice, since a disk syncs one group while the next gathers. It is that of this
  // burst and the last, so a queue that stands cannot pass for distance.
  [[nodiscard]] Duration horizon() const {
    const Duration least = std::min(least_, least_before_);
    return least == Duration::max() ? kQueueSlack : std::min(2 * least + kQueueSlack, kIdleTime);
  }

 private:
  uint64_t most_floor_;
  uint64_t floor_;
  std::deque<std::pair<Instant, uint64_t>> recent_;
  uint64_t recent_bytes_ = 0;
  Instant last_;
  Duration least_ = Duration::max();
  Duration least_before_ = Duration::max();
};

}  // namespace tp
