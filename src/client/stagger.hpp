// When a rank first calls in a large burst. No I/O.
//
// If all call at once, links drop packets for seconds, and the first commits are among them. So a burst is
// spread over the time that the helpers' links need for its messages. If the pool is slower than that, most
// ranks only join a queue, and each calls a little before the time at which its turn came in its last step.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/patience.hpp"

namespace tp {

class Stagger {
 public:
  // Before its first step a rank knows only how many blocks the new runs have. A small run is no part of
  // the flood, and passes the queues.
  void expect(uint64_t new_blocks, uint64_t own_blocks, size_t machines) {
    if (own_blocks < kLeastCrowdingRun) return;
    if (machines > 1 && link_need(new_blocks / machines) >= kLeastLinkNeed)
      note_burst(link_need(new_blocks / machines), 100);
    if (new_blocks < kLeastExpected) return;
    first_span_ =
        kFirstSpan * static_cast<int64_t>(std::min(new_blocks, kMostExpected)) / int64_t{kMostExpected};
  }
  // A step of all open runs would `need` so long, and so many `percent` of it come with this rank's.
  void note_burst(Duration need, std::optional<uint8_t> percent) {
    need_ = need;
    percent_ = percent.value_or(percent_);
  }
  // One block has queued for so long in all. A rank's blocks may queue side by side.
  void note_queued(Duration held) { queued_ = std::max(queued_, held); }

  // For a new step. While the rank meets no queue, the delay falls ever faster, until only the links' need is
  // left. It is no longer than the rank has been `idle`, since ranks that send without a pause are still
  // spread out by their last turns.
  Duration take_delay(uint64_t random, Duration idle = Duration::max()) {
    const auto part_of = [&](Duration span) { return span * static_cast<int64_t>(random % 1001) / 1000; };
    const Duration queued = std::exchange(queued_, 0ms);
    const Duration turn = delay_ + queued;
    if (queued >= kLeastQueued) kept_percent_ = kMostKeptPercent;
    delay_ = turn < kLeastTurn ? 0ms : turn * kept_percent_ / 100;
    if (queued < kLeastQueued) kept_percent_ = std::max(kept_percent_ - 25, 0);
    const Duration span = links_span();
    const Duration most = std::clamp(2 * span, kUsualMost, kLongestDelay);
    if (delay_ > most) {
      delay_ = part_of(most);
    } else if (delay_ < span) {
      delay_ = part_of(span);
    }
    delay_ = std::min(delay_, idle);
    if (first_span_ > 0ms) {
      delay_ = part_of(std::max(std::exchange(first_span_, 0ms), span));
      kept_percent_ = kMostKeptPercent;
    }
    return delay_;
  }

 private:
  static constexpr Duration kLeastTurn = 300ms;
  static constexpr Duration kLeastQueued = 50ms;
  static constexpr int kMostKeptPercent = 85;
  static constexpr Duration kUsualMost = 5s;
  static constexpr Duration kLongestDelay = 15s;
  static constexpr uint64_t kLeastExpected = 30'000;
  static constexpr uint64_t kMostExpected = 80'000;
  static constexpr Duration kFirstSpan = 3s;

  [[nodiscard]] Duration links_span() const {
    const Duration span = need_ * percent_ / 100;
    return span < kLeastLinkNeed ? 0ms : std::min(span, kLongestDelay);
  }

  Duration need_{0};
  uint8_t percent_ = 0;
  Duration first_span_{0};
  Duration delay_{0};
  Duration queued_{0};
  int kept_percent_ = kMostKeptPercent;
};

}  // namespace tp
