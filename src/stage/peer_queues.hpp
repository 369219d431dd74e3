// What a helper knows of the others' queues. It may keep a block past its budget only while they are long
// too, since a rank would then gain nothing by leaving. No I/O.
#pragma once

#include <optional>

#include "protocol/patience.hpp"

namespace tp {

class PeerQueues {
 public:
  // A young queue's estimate of its `wait` is a poor one, so that is trusted only for as long as it has
  // lasted. Behind a slow link the news can be of such an `age` that the queue has ended.
  void note(Instant now, Duration queued, Duration wait, Duration age = 0ms) {
    if (!is_long(queued, wait)) return;
    const Duration left = wait - age;
    note_busy_until(now + std::min({left, left / 2, queued}));
  }
  // No other helper would do better for now, as in a jam or while a large pool drains.
  void note_shared_hold(Instant now) { note_busy_until(now + kSharedHold); }
  // This helper's link is slow, so its news of queues and its word to ranks are both late.
  void note_own_delay(Instant now) { slow_until_ = now + 2 * kGrace; }
  static bool is_long(Duration queued, Duration wait) {
    return queued + std::min(wait, 2 * queued) > kBudget / 2;
  }

  // Before this helper's next word to a rank, if positive. Grace cannot be taken back, so what covers the
  // pause must end no later than it would have without one.
  [[nodiscard]] Duration longest_pause(Instant now) const { return 2 * busy_for(now) - kGrace; }

  // How much longer a rank should bear with this helper, whose next word is due after `pause` and a beat.
  [[nodiscard]] uint32_t grace_ms(Instant now, Duration pause) const {
    const Duration spare = now < slow_until_ ? 0ms : kGrace;
    return static_cast<uint32_t>(to_ms(pause + spare + std::clamp(busy_for(now), -spare, kGrace)));
  }

 private:
  static constexpr Duration kGrace = 750ms;  // Two of a rank's longest beats.
  static constexpr Duration kSharedHold = 2s;

  void note_busy_until(Instant until) { busy_until_ = std::max(busy_until_.value_or(until), until); }
  // Negative if they have been free for so long.
  [[nodiscard]] Duration busy_for(Instant now) const { return busy_until_ ? *busy_until_ - now : -kBudget; }

  std::optional<Instant> busy_until_;
  Instant slow_until_ = Instant::min();
};

}  // namespace tp
