// How long a rank waits before it acts on silence. No I/O.
#pragma once

#include <string>
#include <utility>

#include "protocol/patience.hpp"

namespace tp {

class Tempo {
 public:
  // The burst has so many blocks for each of so many helpers.
  void expect(uint64_t crowd, uint64_t helpers) {
    least_ = usual_patience(crowd, helpers);
    patience_ = std::max(patience_, least_);
  }
  // Until the pool has told the size of a burst: others like this run may be opening too.
  void expect_company(uint64_t own_blocks) {
    least_ =
        std::max(least_, std::min<Duration>(400us * static_cast<int64_t>(own_blocks), kMostUsualPatience));
    patience_ = std::max(patience_, least_);
  }

  void note_answer(Duration took) {
    quickest_ = std::min(quickest_, took);
    ++answers_;
    took = std::min(took, patience_);  // Any more was the rank's own delay in reading the answer.
    patience_ =
        std::clamp(std::max(3 * took, patience_ / 4), least_, std::max(patience_, kMostUsualPatience));
  }
  void note_silence() { patience_ = raised(patience_); }
  void note_hold_up(Instant now, const std::string& helper) {
    if (std::exchange(last_holder_, helper) != helper) others_held_up_ = last_held_up_;
    last_held_up_ = now;
  }

  // True if at most one helper has held up this rank's blocks of late, which is not so in an overload.
  [[nodiscard]] bool is_calm(Instant now) const { return others_held_up_ < now - kCalmAfter; }
  // How late a helper's word may be.
  [[nodiscard]] Duration patience() const { return patience_; }
  // The same for a block that has left so many helpers for being silent or stuck. More than one is no single
  // helper's fault, and then each hop only adds to the overload.
  [[nodiscard]] Duration patience_after(uint32_t setbacks) const {
    Duration patience = least_;
    for (; setbacks > 0 && patience < kMostPatience; --setbacks) patience = raised(patience);
    return std::max(patience_, patience);
  }
  [[nodiscard]] Duration leisure() const { return leisure_for(least_); }
  [[nodiscard]] bool in_crowd() const { return leisure() > 0ms; }
  // The longest round trip that shows a clear link, for a block that has given back so many grants. In the
  // end it grows, so that the block gets through even if others keep the link full.
  [[nodiscard]] Duration clear_round_trip(uint32_t yields) const {
    const Duration empty_link = answers_ >= kAnswersToKnowLink ? quickest_ : 0ms;
    return empty_link + 50ms + 10ms * (std::max(yields, kFreeYields) - kFreeYields);
  }
  // What a commit should have left of its attempt, if the block has met a slow pool.
  [[nodiscard]] Duration commit_time() const { return std::min<Duration>(patience_ * 7 / 2, 1750ms); }

 private:
  static constexpr Duration kMostPatience = 8s;
  static constexpr Duration kCalmAfter = 5min;
  static constexpr uint64_t kAnswersToKnowLink = 5;
  static constexpr uint32_t kFreeYields = 10;

  static Duration raised(Duration patience) {
    return std::min(patience * (patience < 2s ? 4 : 2), kMostPatience);
  }

  Duration least_ = kLeastPatience;
  Duration patience_ = kLeastPatience;
  Duration quickest_ = kMostPatience;
  uint64_t answers_ = 0;
  std::string last_holder_;
  Instant last_held_up_ = Instant::min();
  Instant others_held_up_ = Instant::min();
};

}  // namespace tp
