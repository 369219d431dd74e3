// When a rank first calls in a large burst. No I/O.
//
// If all call at once, links drop packets for seconds, and the first commits are among them. Yet most ranks
// only join a queue. A call costs less than its block does, so calls fit if they come as fast as the pool
// serves them. A rank therefore calls a little before the time at which its turn came in its last step.
#pragma once

#include <algorithm>
#include <utility>

#include "protocol/patience.hpp"

namespace tp {

class Stagger {
 public:
  // A step of all open runs has so many blocks, for a pool on so many machines.
  void note_pool(uint64_t blocks, size_t machines) {
    most_ = std::max(kUsualMost, links_need(blocks, machines));
  }
  // Before its first step a rank knows only how many blocks the new runs have. A small run is no part of
  // the flood, and passes the queues.
  void expect(uint64_t new_blocks, uint64_t own_blocks, size_t machines) {
    if (new_blocks < kLeastExpected || own_blocks < kLeastCrowdingRun) return;
    const auto counted = static_cast<int64_t>(std::min(new_blocks, kMostExpected));
    first_span_ = std::max(kFirstSpan * counted / int64_t{kMostExpected}, links_need(new_blocks, machines));
  }
  // One block has queued for so long in all. A rank's blocks may queue side by side.
  void note_queued(Duration held) { queued_ = std::max(queued_, held); }

  // For a new step. While the rank meets no queue, the delay falls ever faster. It is no longer than the rank
  // has been `idle`, since ranks that send without a pause are still spread out by their last turns.
  Duration take_delay(uint64_t random, Duration idle = Duration::max()) {
    const auto part_of = [&](Duration span) { return span * static_cast<int64_t>(random % 1001) / 1000; };
    const Duration queued = std::exchange(queued_, 0ms);
    const Duration turn = delay_ + queued;
    if (queued >= kLeastQueued) kept_percent_ = kMostKeptPercent;
    delay_ = turn < kLeastTurn ? 0ms : turn * kept_percent_ / 100;
    if (queued < kLeastQueued) kept_percent_ = std::max(kept_percent_ - 25, 0);
    if (delay_ > most_) delay_ = part_of(most_);
    delay_ = std::min(delay_, idle);
    if (first_span_ > 0ms) {
      delay_ = part_of(std::exchange(first_span_, 0ms));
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
  static constexpr double kCallsPerSecond = 4000;  // What a poor link carries, each on a new connection.

  // A pool on one machine is taken to have its ranks there too.
  static Duration links_need(uint64_t blocks, size_t machines) {
    if (machines < 2) return 0ms;
    const double seconds = static_cast<double>(blocks) / kCallsPerSecond / static_cast<double>(machines);
    return from_seconds(std::min(seconds, to_seconds(kLongestDelay)));
  }

  Duration most_ = kUsualMost;
  Duration first_span_{0};
  Duration delay_{0};
  Duration queued_{0};
  int kept_percent_ = kMostKeptPercent;
};

}  // namespace tp
