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

// Wherever two meet, the greater holds. So helpers can restore it to an etcd that has lost it.
struct FailureSetting {
  uint64_t changes = 0;  // How often an operator has changed it.
  uint32_t failures = 1;

  [[nodiscard]] bool is_valid() const { return failures >= 1 && failures <= kMostFailures; }
  auto operator<=>(const FailureSetting&) const = default;
  MSGPACK_DEFINE(changes, failures)
};

}  // namespace tp
