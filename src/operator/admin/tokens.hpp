// Issuing and revoking users' tokens. Both block, and need the pool's key.
#pragma once

#include "common/pool/pool_file.hpp"
#include "common/protocol/access.hpp"

namespace tp {

// The user's first token that neither the store nor the pool has as revoked. Fails if neither answers.
Result<Credentials> current_token(const PoolFile& pool, const std::string& user);

// Revokes that token on every helper that answers. Succeeds once the store has that too.
Result<Printout> revoke_token(const PoolFile& pool, const std::string& user);

}  // namespace tp
