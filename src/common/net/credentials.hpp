// Keys. A user's key is derived from the pool's, so helpers keep no list of users.
#pragma once

#include <array>
#include <string>

#include "common/base/result.hpp"

namespace tp {

using Key = std::array<unsigned char, 32>;

struct Credentials {
  std::string user;  // Empty for the pool's own key.
  Key key{};
  uint32_t serial = 1;  // Which of the user's tokens it is.
};

Key random_key();
Credentials derive_user_credentials(const Key& pool_key, const std::string& user, uint32_t serial = 1);
// Names a token, and may be shown to anyone.
std::string derive_token_id(const Key& token_key);
// What helpers sign receipts and ballots with. No token reveals it.
Key derive_signing_key(const Key& pool_key);
// May be shown to anyone. `detail` tells apart pools that have one key.
std::string derive_pool_id(const Key& pool_key, std::string_view detail);

std::string key_to_hex(const Key& key);
Result<Key> key_from_hex(std::string_view hex);

}  // namespace tp
