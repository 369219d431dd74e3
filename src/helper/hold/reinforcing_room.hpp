// A store can fail at any moment, also when staging is full, and a saved block cannot be handed back to make
// room. So new blocks leave the room that their backlog needs to get ready for a second loss. No I/O.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>

namespace tp {

// What a helper holds a record or a parity as.
enum class Holding : uint8_t {
  kCopy,     // One of two, or not known yet.
  kStriped,  // A record of a stripe.
  kParity,
  kFurther,  // A third copy or a second parity.
};

// Third copies and second parities go to other helpers than those whose records they protect. Each helper
// keeps room for its share of what its own records need, and others use that room. So the share does not fall
// when its own are reinforced, but when it has taken theirs.
class ReinforcingRoom {
 public:
  void add(Holding kind, uint64_t bytes) { bytes_.at(static_cast<size_t>(kind)) += bytes; }
  void remove(Holding kind, uint64_t bytes) { bytes_.at(static_cast<size_t>(kind)) -= bytes; }
  [[nodiscard]] uint64_t of(Holding kind) const { return bytes_.at(static_cast<size_t>(kind)); }
  [[nodiscard]] uint64_t held() const { return std::reduce(bytes_.begin(), bytes_.end()); }

  // What it has yet to take, in a pool whose stripes have at most so many records.
  [[nodiscard]] uint64_t owed(uint64_t stripe_records) const {
    const uint64_t parities = of(Holding::kParity);
    const uint64_t share = of(Holding::kCopy) / 2 +
                           std::max(parities, (of(Holding::kStriped) + parities) / (stripe_records + 1));
    // Helpers fill unevenly, and not every one may take a given copy.
    const uint64_t with_slack = share + share / 8;
    return with_slack - std::min(with_slack, of(Holding::kFurther));
  }

 private:
  std::array<uint64_t, 4> bytes_{};
};

}  // namespace tp
