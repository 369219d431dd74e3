// Who gets the last of a helper's room for new records. No I/O.
#pragma once

#include <functional>

#include "common/usage/account.hpp"

namespace tp {

struct StagingSpace {
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
  std::function<std::map<std::string, uint64_t>()> held_by_user;
  // The disk may fill first, and other helpers may share it.
  uint64_t free_on_disk = UINT64_MAX;
  std::function<uint64_t(uint64_t room)> kept_for_repairs;
  uint64_t helpers_on_disk = 1;
  uint64_t held_by_run = UINT64_MAX;  // That asks.

  [[nodiscard]] bool takes(const std::string& user, uint64_t bytes) const {
    return limit_takes(user, bytes) && disk_takes(user);
  }

 private:
  [[nodiscard]] bool disk_takes(const std::string& user) const {
    if (free_on_disk / helpers_on_disk >= total_bytes) return true;
    const uint64_t own = held_by_user()[user];
    return free_on_disk >
           room_to_leave(total_bytes, own) + kept_for_repairs(helpers_on_disk * own + free_on_disk);
  }

  [[nodiscard]] bool limit_takes(const std::string& user, uint64_t bytes) const {
    const uint64_t last_part = last_part_of(total_bytes);
    const uint64_t left = free_bytes - std::min(free_bytes, bytes);
    if (left > last_part) return true;
    std::map<std::string, uint64_t> held = held_by_user();
    const uint64_t own = std::exchange(held[user], 0);
    const uint64_t leaves = room_to_leave(total_bytes, own);
    // A user's large runs must not stall the small ones, which may take half of what they leave.
    const bool run_has_little = held_by_run < last_part / 2 - std::min(last_part / 2, bytes);
    if (free_bytes > 0 && left >= (run_has_little ? leaves / 2 : leaves)) return true;
    // The repair of others' records may have covered the last part. It is still there, in the room for
    // repairs.
    uint64_t taken = own;
    for (const auto& [other, its] : held) taken += its < last_part ? its : 0;
    return taken + leaves < last_part;
  }
};

}  // namespace tp
