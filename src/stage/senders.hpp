// How much each sending machine may have granted at once. A machine with a slow link would otherwise come to
// hold every grant in the pool: others would wait for it, and its own commits would drown among its
// transfers. No I/O.
#pragma once

#include <algorithm>
#include <unordered_map>

#include "env/loop.hpp"

namespace tp {

class Senders {
 public:
  [[nodiscard]] bool has_room(uint64_t machine, uint64_t bytes) const {
    const auto found = shares_.find(machine);
    return found == shares_.end() || found->second.granted == 0 ||
           found->second.granted + bytes <= found->second.limit;
  }
  [[nodiscard]] bool is_slow(uint64_t machine) const {
    const auto found = shares_.find(machine);
    return found != shares_.end() && found->second.limit < kFirstBytes;
  }

  void open(uint64_t machine, uint64_t bytes) { shares_[machine].granted += bytes; }
  void close(uint64_t machine, uint64_t bytes, Duration took) {
    Share& share = shares_[machine];
    share.granted -= bytes;
    const uint64_t growth = took < kTarget / 4 ? 2 * bytes : bytes / 4;
    // Small blocks use little of the limit, so it falls from what was in use, and as far as one block.
    const uint64_t halved = std::min(share.limit, share.granted + bytes) / 2;
    share.limit = std::min(took > kTarget ? halved : share.limit + growth, kMostBytes);
  }

 private:
  static constexpr Duration kTarget = 300ms;
  static constexpr uint64_t kFirstBytes = uint64_t{4} << 20;
  static constexpr uint64_t kMostBytes = uint64_t{48} << 20;

  struct Share {
    uint64_t granted = 0;
    uint64_t limit = kFirstBytes;
  };
  std::unordered_map<uint64_t, Share> shares_;
};

}  // namespace tp
