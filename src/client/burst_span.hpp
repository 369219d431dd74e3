// How long the helpers' links need for the burst that a rank is part of, by what it has heard. No I/O.
#pragma once

#include <algorithm>
#include <utility>

#include "protocol/patience.hpp"
#include "protocol/send.hpp"

namespace tp {

class BurstSpan {
 public:
  static constexpr Duration kLongest = 15s;

  // The pool as one helper sees it. One that is behind must not make the pool seem small.
  struct Pool {
    int64_t view = 0;
    size_t machines = 0;
  };

  // Until helpers have seen a step, all new runs are taken to be aligned.
  void expect(uint64_t new_blocks, Pool pool) {
    blocks_ = new_blocks;
    pool_ = pool;
    machines_ = pool.machines;
    steps_unheard_ = 0;
  }
  // For one of so many blocks in progress.
  void note_saved(const Saved& saved, size_t in_progress) {
    ++saved_;
    most_in_progress_ = std::max(most_in_progress_, in_progress);
    if (saved.machines == 0) return;
    has_heard_ = has_heard_ || saved.burst;
    const bool all_move = has_heard_ && saved.view > pool_.view;  // To helpers that are new to their runs.
    if (saved.burst || all_move) steps_unheard_ = 0;
    blocks_ = std::min(saved.burst.value_or(blocks_), (saved.crowd + 1) * saved.helpers);
    if (saved.view < pool_.view) return;
    pool_ = {saved.view, saved.machines};
    machines_ = std::min(machines_, pool_.machines);
  }
  // True if the pool has lost so many machines that this step's span no longer holds.
  bool note_shrink(Pool pool) {
    if (pool.view < pool_.view || !are_far_fewer(pool.machines, machines_)) return false;
    pool_ = pool;
    machines_ = pool.machines;
    return true;
  }
  // New machines get nothing from a rank whose `own` view lacks them.
  void begin_step(const View& own) {
    if (saved_ > 0)
      in_a_row_ = std::max<size_t>(std::exchange(saved_, 0) / std::exchange(most_in_progress_, 1), 1);
    if (++steps_unheard_ > kMostStepsUnheard) blocks_ = 0;
    if (machines_ == pool_.machines) return;
    machines_ =
        own.version() >= pool_.view ? pool_.machines : std::clamp(own.machines(), machines_, pool_.machines);
  }

  [[nodiscard]] Duration length() const { return length_on(machines_); }
  // How many it allows for, or 0 if the burst is too small for that to matter.
  [[nodiscard]] size_t machines() const { return length_on(2) > 0ms ? machines_ : 0; }

 private:
  static constexpr Duration kShortest = 1s;  // A shorter burst is over before a commit's time is.
  // A helper that is new to the run needs one. More mean that the rank is away from a faulty one.
  static constexpr uint64_t kMostStepsUnheard = 2;

  [[nodiscard]] Duration length_on(size_t machines) const {
    const Duration need = links_need(blocks_ / in_a_row_, machines);
    return need < kShortest ? 0ms : std::min(need, kLongest);
  }

  uint64_t blocks_ = 0;
  bool has_heard_ = false;  // Of those from a helper.
  uint64_t steps_unheard_ = 0;
  Pool pool_;
  size_t machines_ = 0;  // Of the pool's, that the rank sends to.
  size_t saved_ = 0;     // In this step.
  size_t most_in_progress_ = 1;
  size_t in_a_row_ = 1;  // Blocks that go one after another are only one call at a time.
};

}  // namespace tp
