// How many blocks a helper works on at once. Too many streams fill the network's queues, and every commit
// waits in them. So the limit follows the time of the ledger's prepare round, which crosses the same queues
// and no disk. No I/O.
#pragma once

#include <algorithm>

#include "env/loop.hpp"

namespace tp {

class BlockLimit {
 public:
  [[nodiscard]] size_t blocks() const { return std::max<size_t>(static_cast<size_t>(limit_), 1); }
  [[nodiscard]] double average() const { return limit_; }
  // How many it may take at once if it then rests. 0: it keeps to the limit at all times.
  [[nodiscard]] size_t wave() const { return wave_ >= ceiling_ + 1 ? static_cast<size_t>(wave_) : 0; }

  // The helpers of a machine share its link and cores, and all grow before any sees a delay, so they share
  // one ceiling. Each burst starts low: its first moments, when every rank calls at once, are the worst.
  void note_offer(Instant now, uint64_t block_bytes, size_t helpers_on_machine, size_t machines) {
    rules_ = machines > 1 && helpers_on_machine > kFewHelpers ? kCrowdedLink : kUsual;
    const uint64_t one_each = std::max<uint64_t>(std::min(block_bytes, kLargeBlock) * helpers_on_machine, 1);
    ceiling_ = std::clamp(rules_.machine_bytes / static_cast<double>(one_each), 2 * rules_.least, kMost);
    wave_ = kWaveBytes / static_cast<double>(block_bytes);
    if (now - last_round_ < kRest) return;
    limit_ = std::min({limit_, kFirst, ceiling_ / 2});
    probing_ = true;
  }

  // A limit that holds no offer back has not been tried, and does not grow.
  void note_round(Instant began, Instant now, bool offers_wait) {
    last_round_ = now;
    if (now - began <= rules_.target) {
      if (offers_wait) limit_ += rules_.growth / (probing_ ? 1 : std::max(limit_, 1.0));
    } else if (began >= lowered_) {  // Rounds that began earlier tell of the old limit.
      limit_ *= 0.7;
      lowered_ = now;
      probing_ = false;
    }
    limit_ = std::clamp(limit_, rules_.least, ceiling_);
  }

 private:
  struct Rules {
    Duration target;
    double machine_bytes;
    double least;
    double growth;
  };
  static constexpr Rules kUsual{150ms, 96 << 20, 1, 1};
  // A link may drop packets before its delay reaches the usual target, and with so many helpers none sees
  // enough rounds to correct an overshoot.
  static constexpr Rules kCrowdedLink{80ms, 48 << 20, 0.5, 0.25};
  static constexpr size_t kFewHelpers = 16;
  static constexpr Duration kRest = 1s;
  static constexpr double kWaveBytes = 1400 << 10;    // 20 of the smallest blocks, with their overhead.
  static constexpr uint64_t kLargeBlock = 512 << 10;  // Larger ones are held back by the window of bytes.
  static constexpr double kFirst = 4;
  static constexpr double kMost = 32;

  Rules rules_ = kUsual;
  double ceiling_ = kMost;
  double wave_ = 0;
  double limit_ = kFirst;
  bool probing_ = true;
  Instant last_round_;
  Instant lowered_;
};

}  // namespace tp
