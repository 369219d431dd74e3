// Who gets the last of a helper's room for new records. No I/O.
#pragma once

#include <functional>

#include "common/usage/account.hpp"

namespace tp {

struct StagingSpace {
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
  std::function<std::map<std::string, uint64_t>()> held_by_user;

  [[nodiscard]] bool takes(const std::string& user, uint64_t bytes) const {
    const uint64_t last_part = last_part_of(total_bytes);
    const uint64_t left = free_bytes - std::min(free_bytes, bytes);
    if (left > last_part) return true;
    std::map<std::string, uint64_t> held = held_by_user();
    const uint64_t own = std::exchange(held[user], 0);
    const uint64_t leaves = room_to_leave(total_bytes, own);
    if (free_bytes > 0 && left >= leaves) return true;
    // The repair of others' records may have covered the last part. It is still there, in the room for
    // repairs.
    uint64_t taken = own;
    for (const auto& [other, its] : held) taken += its < last_part ? its : 0;
    return taken + leaves < last_part;
  }
};

}  // namespace tp
