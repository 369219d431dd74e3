// When a rank first calls in a large burst. No I/O.
//
// If all call at once, links drop packets for seconds, and the first commits are among them. So a burst is
// spread over the time that the helpers' links need for its messages. If the pool is slower than that, most
// ranks only join a queue, and each calls a little before the time at which its turn came in its last step.
#pragma once

#include "client/burst_span.hpp"

namespace tp {

class Stagger {
 public:
  // Before its first step a rank knows only how many blocks the new runs have. A small run is no part of
  // the flood, and passes the queues.
  void expect(uint64_t new_blocks, uint64_t own_blocks, BurstSpan::Pool pool) {
    if (own_blocks < kLeastCrowdingRun) return;
    span.expect(new_blocks < kLeastExpected ? 0 : new_blocks, pool);
    if (new_blocks < kLeastExpected) return;
    first_span_ =
        kFirstSpan * static_cast<int64_t>(std::min(new_blocks, kMostExpected)) / int64_t{kMostExpected};
  }
  // One block has queued for so long in all. A rank's blocks may queue side by side.
  void note_queued(Duration held) { queued_ = std::max(queued_, held); }

  // For a new step. While the rank meets no queue, the delay falls ever faster, until only the links' need is
  // left. It is no longer than the rank has been `idle`, since ranks that send without a pause are still
  // spread out by their last turns.
  Duration take_delay(uint64_t random, Duration idle = Duration::max()) {
    const Duration queued = std::exchange(queued_, 0ms);
    const Duration turn = delay_ + queued;
    if (queued >= kLeastQueued) kept_percent_ = kMostKeptPercent;
    delay_ = turn < kLeastTurn ? 0ms : turn * kept_percent_ / 100;
    if (queued < kLeastQueued) kept_percent_ = std::max(kept_percent_ - 25, 0);
    const Duration most = std::clamp(2 * span.length(), kUsualMost, BurstSpan::kLongest);
    if (delay_ > most) {
      delay_ = part_of(most, random);
    } else if (delay_ < span.length()) {
      delay_ = part_of(span.length(), random);
    }
    delay_ = std::min(delay_, idle);
    if (first_span_ > 0ms) {
      delay_ = part_of(std::max(std::exchange(first_span_, 0ms), span.length()), random);
      kept_percent_ = kMostKeptPercent;
    }
    return delay_;
  }
  // If the pool has lost many machines, gives the time from this rank's first call until its new turn. The
  // new turns begin once all the ranks have called and been told.
  Duration take_new_delay(uint64_t random, BurstSpan::Pool pool) {
    const Duration calls = span.length();
    if (!span.note_shrink(pool) || span.length() == 0ms) return 0ms;
    const Duration turn = std::max(calls, span.length() / 4) + part_of(span.length(), random);
    return std::max<Duration>(turn - std::exchange(delay_, 0ms), 0ms);
  }

  BurstSpan span;

 private:
  static constexpr Duration kLeastTurn = 300ms;
  static constexpr Duration kLeastQueued = 50ms;
  static constexpr int kMostKeptPercent = 85;
  static constexpr Duration kUsualMost = 5s;
  static constexpr uint64_t kLeastExpected = 30'000;
  static constexpr uint64_t kMostExpected = 80'000;
  static constexpr Duration kFirstSpan = 3s;

  static Duration part_of(Duration span, uint64_t random) {
    return span * static_cast<int64_t>(random % 1001) / 1000;
  }

  Duration first_span_{0};
  Duration delay_{0};
  Duration queued_{0};
  int kept_percent_ = kMostKeptPercent;
};

}  // namespace tp
