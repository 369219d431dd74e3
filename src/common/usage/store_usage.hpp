// What each user has in a store, for people.
#pragma once

#include <stop_token>

#include "common/usage/measure.hpp"

namespace tp {

// How an owner is shown. No user can have the name that stands for the pool's key.
inline std::string shown_user(const std::string& owner) { return owner.empty() ? "(pool)" : owner; }

struct UserUsage {
  uint64_t stored_bytes = 0;
  uint64_t runs = 0;  // That are not deleted.
  std::optional<uint64_t> quota_bytes;
  uint64_t remains_bytes = 0;  // Of `stored_bytes`, as in RunUsage.

  [[nodiscard]] bool has_reached_quota() const {
    return quota_bytes && stored_bytes - remains_bytes >= *quota_bytes;
  }
};

struct StoreUsage {
  std::map<std::string, UserUsage> users;  // By shown_user().
  std::map<std::string, SimulationUsage> simulations;
  std::vector<std::string> errors;  // Of what could not be read, and is left out.
  size_t hidden = 0;                // Simulations that are private to others, and left out too.
};

// Blocks. An earlier result spares listings.
Result<StoreUsage> measure_store(Store& store, const StoreUsage& before = {}, Instant now = {},
                                 const std::stop_token& stop = {});

// {"users": {USER: {"stored_bytes": N, "runs": N, "quota_bytes": N or null}}, "errors": [TEXT]}
std::string usage_json(const StoreUsage& usage);

}  // namespace tp
