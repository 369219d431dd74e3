// The records that are finished, and not yet on two disks. No I/O.
#pragma once

#include <algorithm>
#include <set>

#include "env/loop.hpp"

namespace tp {

class SyncBacklog {
 public:
  void add(Instant now, uint64_t bytes) {
    began_.insert(now);
    bytes_ += bytes;
  }
  // With the arguments of its add().
  void remove(Instant began, uint64_t bytes) {
    began_.erase(began_.find(began));
    bytes_ -= bytes;
  }
  void note_synced(Instant now) { last_synced_ = now; }

  [[nodiscard]] size_t records() const { return began_.size(); }
  [[nodiscard]] bool is_behind(Instant now) const {
    return bytes_ > kMostBytes || (!began_.empty() && now - *began_.begin() > kLongestSync);
  }
  // True if none has been synced for longer than a rank with that patience should wait.
  [[nodiscard]] bool is_stuck(Instant now, Duration patience) const {
    const Duration limit = std::max(kLongestSync, patience * 3 / 2);
    return !began_.empty() && now - std::max(*began_.begin(), last_synced_) > limit;
  }

 private:
  static constexpr uint64_t kMostBytes = uint64_t{24} << 20;
  static constexpr Duration kLongestSync = 400ms;

  std::multiset<Instant> began_;
  uint64_t bytes_ = 0;
  Instant last_synced_;
};

}  // namespace tp
