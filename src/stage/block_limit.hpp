// How many blocks a helper works on at once. Too many streams fill the network's queues, and every commit
// waits in them. So the limit follows the time of the ledger's prepare round, which crosses the same queues
// and no disk. No I/O.
#pragma once

#include <algorithm>

#include "env/loop.hpp"

namespace tp {

class BlockLimit {
 public:
  [[nodiscard]] size_t blocks() const { return static_cast<size_t>(limit_); }
  [[nodiscard]] double average() const { return limit_; }
  // How many it may take at once if it then rests. 0: it keeps to the limit at all times.
  [[nodiscard]] size_t wave() const { return wave_ >= ceiling_ + 1 ? static_cast<size_t>(wave_) : 0; }

  // The helpers of a machine share its link and cores, and all grow before any sees a delay, so they share
  // one ceiling. Each burst starts low: its first moments, when every rank calls at once, are the worst.
  void note_offer(Instant now, uint64_t block_bytes, size_t helpers_on_machine) {
    const uint64_t one_each = std::max<uint64_t>(std::min(block_bytes, kLargeBlock) * helpers_on_machine, 1);
    ceiling_ = std::clamp(kMachineBytes / static_cast<double>(one_each), 2 * kLeast, kMost);
    wave_ = kWaveBytes / static_cast<double>(block_bytes);
    if (now - last_round_ < kRest) return;
    limit_ = std::min({limit_, kFirst, ceiling_ / 2});
    probing_ = true;
  }

  // A limit that holds no offer back has not been tried, and does not grow.
  void note_round(Instant began, Instant now, bool offers_wait) {
    last_round_ = now;
    if (now - began <= kTarget) {
      if (offers_wait) limit_ += probing_ ? 1 : 1 / limit_;
    } else if (began >= lowered_) {  // Rounds that began earlier tell of the old limit.
      limit_ *= 0.7;
      lowered_ = now;
      probing_ = false;
    }
    limit_ = std::clamp(limit_, kLeast, ceiling_);
  }

 private:
  static constexpr Duration kTarget = 150ms;
  static constexpr Duration kRest = 1s;
  static constexpr double kMachineBytes = 96 << 20;
  static constexpr double kWaveBytes = 1400 << 10;    // 20 of the smallest blocks, with their overhead.
  static constexpr uint64_t kLargeBlock = 512 << 10;  // Larger ones are held back by the window of bytes.
  static constexpr double kLeast = 1;
  static constexpr double kFirst = 4;
  static constexpr double kMost = 32;

  double ceiling_ = kMost;
  double wave_ = 0;
  double limit_ = kFirst;
  bool probing_ = true;
  Instant last_round_;
  Instant lowered_;
};

}  // namespace tp
