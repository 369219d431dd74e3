// Which helpers a pool file names.
#pragma once

#include "protocol/admin.hpp"

namespace tp {

constexpr size_t kSeedCount = 32;

// Up to kSeedCount active helpers: those of `current` that still are, then others, spread over the failure
// domains.
std::vector<Address> choose_seeds(const std::vector<Address>& current, const PoolStatus& status);

}  // namespace tp
