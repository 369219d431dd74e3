// How long a rank waits before it acts on silence. No I/O.
//
// Every suspicion costs the pool a connection, and in a large burst all ranks have the same suspicion at
// once. So the larger the burst, the more of its 2 s a rank spends on waiting.
#pragma once

#include <algorithm>

#include "env/loop.hpp"

namespace tp {

class Tempo {
 public:
  static constexpr Duration kLeastPatience = 150ms;
  // Up to this, a rank leaves a paused helper well within 2 s.
  static constexpr Duration kMostUsualPatience = 800ms;

  // The burst has so many blocks for each of so many helpers.
  void expect(uint64_t crowd, uint64_t helpers) {
    const auto blocks = static_cast<int64_t>(std::min<uint64_t>(crowd, 1'000'000));
    const Duration wanted = std::max<Duration>(1ms, 20us * static_cast<int64_t>(helpers)) * blocks;
    least_ = std::clamp(wanted, kLeastPatience, kMostUsualPatience);
    patience_ = std::max(patience_, least_);
  }
  // Until the pool has told the size of a burst: others like this run may be opening too.
  void expect_company(uint64_t own_blocks) {
    least_ =
        std::max(least_, std::min<Duration>(400us * static_cast<int64_t>(own_blocks), kMostUsualPatience));
    patience_ = std::max(patience_, least_);
  }

  void note_answer(Duration took) {
    took = std::min(took, patience_);  // Any more was the rank's own delay in reading the answer.
    patience_ = std::clamp(std::max(3 * took, patience_ / 4), least_, kMostPatience);
  }
  // A second silence in a row is no single helper's fault, and hopping would add to the overload.
  void note_silence() { patience_ = std::min(4 * patience_, kMostPatience); }

  // How late a helper's word may be.
  [[nodiscard]] Duration patience() const { return patience_; }
  // What a commit should have left of its attempt, if the block has met a slow pool.
  [[nodiscard]] Duration commit_time() const { return std::min<Duration>(patience_ * 9 / 4, 1750ms); }

 private:
  static constexpr Duration kMostPatience = 5s;

  Duration least_ = kLeastPatience;
  Duration patience_ = kLeastPatience;
};

}  // namespace tp
