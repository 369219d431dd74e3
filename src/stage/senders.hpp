// How much each sending machine may have granted at once. A machine with a slow link would otherwise come to
// hold every grant in the pool: others would wait for it, and its own commits would drown among its
// transfers. No I/O.
#pragma once

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "protocol/patience.hpp"

namespace tp {

class Senders {
 public:
  [[nodiscard]] bool has_room(uint64_t machine, uint64_t bytes) const {
    const auto found = shares_.find(machine);
    if (found == shares_.end()) return true;
    const Share& share = found->second;
    return !share.rests && (share.granted == 0 || share.granted + bytes <= share.limit);
  }
  [[nodiscard]] bool rests(uint64_t machine) const {
    const auto found = shares_.find(machine);
    return found != shares_.end() && found->second.rests;
  }
  [[nodiscard]] bool is_slow(uint64_t machine) const {
    const auto found = shares_.find(machine);
    return found != shares_.end() && found->second.limit < kFirstBytes;
  }

  void open(uint64_t machine, uint64_t bytes) { shares_[machine].granted += bytes; }
  // Gives the rest that is due: in a large pool even one block for each helper can be seconds of a link.
  [[nodiscard]] Duration close(uint64_t machine, uint64_t bytes, Duration took, size_t pool_size) {
    Share& share = shares_[machine];
    share.granted -= bytes;
    if (took <= kTarget) share.yield_percent = kFirstYieldPercent;
    const uint64_t growth = took < kTarget / 4 ? 2 * bytes : bytes / 4;
    // Small blocks use little of the limit, so it falls from what was in use, and as far as one block.
    const uint64_t halved = std::min(share.limit, share.granted + bytes) / 2;
    share.limit = std::min(took > kTarget ? halved : share.limit + growth, kMostBytes);
    if (pool_size <= kLargestSmallPool || share.granted > 0 || share.rests || took <= kTarget) return 0ms;
    return std::min(4 * (took - kTarget), kLongestRest);
  }

  // No rest that one helper can work out keeps hundreds from filling a link, but its ranks can try the link.
  [[nodiscard]] bool needs_sounding(uint64_t machine, uint64_t bytes, size_t pool_size) const {
    return pool_size > kLargestSmallPool && (bytes >= kLeastSounded || is_slow(machine));
  }
  // What the helper's own link may add to a sounding: the other machines' transfers share it, and so do about
  // as many for each helper beside this one.
  [[nodiscard]] Duration own_delay(uint64_t machine, uint64_t bytes, size_t helpers_on_machine) const {
    uint64_t others = 0;
    for (const auto& [sender, share] : shares_) others += sender == machine ? 0 : share.granted;
    const auto transfers = static_cast<int64_t>(others * helpers_on_machine / bytes);
    return std::min<Duration>(5ms * transfers, kMostOwnDelay);
  }
  // In place of close(), for a grant whose sounding `took` too long. With every helper resting for as long as
  // this gives, only a few soundings cross the machine's link at once.
  [[nodiscard]] Duration yield(uint64_t machine, uint64_t bytes, Duration took, size_t pool_size,
                               uint64_t random) {
    Share& share = shares_[machine];
    share.granted -= bytes;
    if (share.rests) return 0ms;
    const Duration mean =
        std::min<Duration>(took * static_cast<int64_t>(pool_size) / kSoundingsAtOnce, kLongestYield);
    const int64_t percent =
        std::exchange(share.yield_percent, std::min<int64_t>(2 * share.yield_percent, 100));
    return 1ms + mean * percent / 100 * static_cast<int64_t>(50 + random % 101) / 100;
  }
  // A machine that rests has no room.
  void set_resting(uint64_t machine, bool rests) { shares_[machine].rests = rests; }

 private:
  static constexpr Duration kLongestRest = 2s;
  static constexpr Duration kMostOwnDelay = 150ms;
  static constexpr int64_t kFirstYieldPercent = 25;
  static constexpr Duration kLongestYield = 6s;
  static constexpr int64_t kSoundingsAtOnce = 8;
  static constexpr Duration kTarget = 300ms;
  static constexpr uint64_t kLeastSounded = uint64_t{256} << 10;
  static constexpr uint64_t kFirstBytes = uint64_t{4} << 20;
  static constexpr uint64_t kMostBytes = uint64_t{48} << 20;

  struct Share {
    uint64_t granted = 0;
    uint64_t limit = kFirstBytes;
    bool rests = false;
    int64_t yield_percent = kFirstYieldPercent;  // One late sounding may be chance, so it costs less.
  };
  std::unordered_map<uint64_t, Share> shares_;
};

}  // namespace tp
