// Which helpers a pool file names.
#pragma once

#include "common/pool/pool_file.hpp"
#include "common/protocol/admin.hpp"

namespace tp {

constexpr size_t kSeedCount = 32;

// kInvalid if so many failures could take all the seeds. The default setting allows a single one.
Result<> check_seed_count(const std::vector<Address>& seeds, uint32_t failures);

// The helpers that are seeds, each with its address as the pool file spells it.
using SeedList = std::map<HelperId, Address>;

// Asks each seed who it is, since a machine has many names and addresses. One that does not answer is known
// by its host's name and its port. Blocks, for a second at most.
SeedList identify_seeds(const PoolFile& pool, const PoolStatus& status);

// Up to kSeedCount active helpers: those of `current` that still are, then others, spread over the failure
// domains. It takes more only if all of those could fail at once.
std::vector<Address> choose_seeds(const SeedList& current, const PoolStatus& status);

}  // namespace tp
