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
#include "protocol/send.hpp"

namespace tp {

class Stagger {
 public:
  // The pool as one helper sees it. One that is behind must not make the pool seem small.
  struct Pool {
    int64_t view = 0;
    size_t machines = 0;
  };

  // Before its first step a rank knows only how many blocks the new runs have. A small run is no part of
  // the flood, and passes the queues.
  void expect(uint64_t new_blocks, uint64_t own_blocks, Pool pool) {
    if (own_blocks < kLeastCrowdingRun) return;
    blocks_ = new_blocks;
    pool_ = pool;
    steps_unheard_ = 0;
    if (new_blocks < kLeastExpected) return;
    first_span_ =
        kFirstSpan * static_cast<int64_t>(std::min(new_blocks, kMostExpected)) / int64_t{kMostExpected};
  }
  // New machines get nothing from a rank whose `own` view lacks them.
  void note_burst(const Saved& saved, const View& own) {
    if (saved.machines == 0) return;
    has_heard_ = has_heard_ || saved.burst;
    if (saved.burst || (has_heard_ && saved.view > pool_.view))
      steps_unheard_ = 0;  // A new view moves all ranks.
    blocks_ = std::min(saved.burst.value_or(blocks_), (saved.crowd + 1) * saved.helpers);
    if (saved.view < pool_.view) return;
    size_t machines = saved.machines;
    if (machines > pool_.machines && own.version() < saved.view)
      machines = std::clamp(own.machines(), pool_.machines, machines);
    pool_ = {saved.view, machines};
  }
  // How many its delays allow for, or 0 if the burst is too small for that to matter.
  [[nodiscard]] size_t machines() const { return links_span(2) > 0ms ? pool_.machines : 0; }
  // If the pool has far fewer, gives the time from this rank's first call until its new turn. The new turns
  // begin once all the ranks have called and been told.
  Duration take_new_delay(uint64_t random, Pool pool) {
    if (pool.view < pool_.view || !are_far_fewer(pool.machines, pool_.machines)) return 0ms;
    const Duration calls = links_span(std::exchange(pool_, pool).machines);
    const Duration span = links_span(pool.machines);
    if (span == 0ms) return 0ms;
    return std::max<Duration>(std::max(calls, span / 4) + part_of(span, random) - std::exchange(delay_, 0ms),
                              0ms);
  }
  // One of so many blocks in progress is saved. Blocks that go one after another are only one call at a time.
  void note_saved(size_t in_progress) {
    ++saved_;
    most_in_progress_ = std::max(most_in_progress_, in_progress);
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
    if (saved_ > 0)
      in_a_row_ = std::max<size_t>(std::exchange(saved_, 0) / std::exchange(most_in_progress_, 1), 1);
    if (++steps_unheard_ > kMostStepsUnheard) blocks_ = 0;
    const Duration span = links_span(pool_.machines);
    const Duration most = std::clamp(2 * span, kUsualMost, kLongestDelay);
    if (delay_ > most) {
      delay_ = part_of(most, random);
    } else if (delay_ < span) {
      delay_ = part_of(span, random);
    }
    delay_ = std::min(delay_, idle);
    if (first_span_ > 0ms) {
      delay_ = part_of(std::max(std::exchange(first_span_, 0ms), span), random);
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
  // A helper that is new to the run needs one. More mean that the rank is away from a faulty one.
  static constexpr uint64_t kMostStepsUnheard = 2;
  static constexpr Duration kLeastSpan = 1s;  // A shorter burst is over before a commit's time is.

  static Duration part_of(Duration span, uint64_t random) {
    return span * static_cast<int64_t>(random % 1001) / 1000;
  }
  [[nodiscard]] Duration links_span(size_t machines) const {
    const Duration span = links_need(blocks_ / in_a_row_, machines);
    return span < kLeastSpan ? 0ms : std::min(span, kLongestDelay);
  }

  uint64_t blocks_ = 0;     // In the burst.
  bool has_heard_ = false;  // Of that from a helper.
  uint64_t steps_unheard_ = 0;
  Pool pool_;
  size_t saved_ = 0;  // In this step.
  size_t most_in_progress_ = 1;
  size_t in_a_row_ = 1;  // In the last.
  Duration first_span_{0};
  Duration delay_{0};
  Duration queued_{0};
  int kept_percent_ = kMostKeptPercent;
};

}  // namespace tp
