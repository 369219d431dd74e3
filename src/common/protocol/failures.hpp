// How many helpers or failure domains a pool is set to lose at once, and what follows from that.
#pragma once

#include <compare>

#include "common/base/serial.hpp"

namespace tp {

constexpr uint32_t kMostFailures = 2;

// Both the members of a ledger and the fewest failure domains: a majority is left when `failures` are lost.
constexpr uint32_t domains_to_bear(uint32_t failures) { return 2 * failures + 1; }

// Of those members. It is also the fewest helpers that can save a block.
constexpr uint32_t quorum_to_bear(uint32_t failures) { return failures + 1; }

// Two saves a block whose second holder fails before the first is repaired. It is off because it needs five
// domains, and a burst that links limit takes 1.2 to 1.5 times as long. Choose it for a pool of many hundreds
// of helpers: journal/copies-for-two-failures.md.
// Of two settings the greater holds. So helpers can restore it to an etcd that has lost it.
struct FailureSetting {
  uint64_t changes = 0;  // Rises with each change, to at least its Unix time in seconds.
  uint32_t failures = 1;

  [[nodiscard]] bool is_valid() const { return failures >= 1 && failures <= kMostFailures; }
  auto operator<=>(const FailureSetting&) const = default;
  MSGPACK_DEFINE(changes, failures)
};

}  // namespace tp
