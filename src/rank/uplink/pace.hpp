// How much an uplink's link has lately carried in a horizon. The window says that too, but it closes between
// bursts, so at the start of each it makes the fastest link look slow. Here only time with a backlog counts.
#pragma once

#include "common/protocol/tuning.hpp"

namespace tp {

class Pace {
 public:
  // Gives the largest window of the last 0.1 to 0.2 s of backlog, which is the time that one needs to open.
  uint64_t note(Instant now, uint64_t window, bool has_backlog) {
    if (noted_) busy_for_ += now - *noted_;
    noted_ = has_backlog ? std::optional(now) : std::nullopt;
    if (busy_for_ >= kSpan) {
      earlier_ = busy_for_ < 2 * kSpan ? latest_ : 0;
      latest_ = 0;
      busy_for_ = 0ms;
    }
    latest_ = std::max(latest_, window);
    return std::max(earlier_, latest_);
  }

 private:
  static constexpr Duration kSpan = 2 * kQueueSlack;

  std::optional<Instant> noted_;  // If there was a backlog then.
  Duration busy_for_{0};
  uint64_t latest_ = 0;
  uint64_t earlier_ = 0;
};

}  // namespace tp
