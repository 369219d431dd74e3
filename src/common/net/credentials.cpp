#include "common/net/credentials.hpp"

#include <sodium.h>

#include "common/net/crypto.hpp"

namespace tp {

Key random_key() {
  static const bool ready = sodium_init() >= 0;
  invariant(ready, "libsodium starts");
  Key key{};
  randombytes_buf(key.data(), key.size());
  return key;
}

Credentials derive_user_credentials(const Key& pool_key, const std::string& user, uint32_t serial) {
  if (serial == 1) return {user, net::authenticate(pool_key, net::Purpose::kUserKey, user)};
  const std::string text = fmt::format("{} {}", serial, user);
  return {user, net::authenticate(pool_key, net::Purpose::kLaterUserKey, text), serial};
}

std::string derive_token_id(const Key& token_key) {
  return key_to_hex(net::authenticate(token_key, net::Purpose::kTokenId, {})).substr(0, 32);
}

Key derive_signing_key(const Key& pool_key) {
  return net::authenticate(pool_key, net::Purpose::kSignatures, {});
}

std::string derive_pool_id(const Key& pool_key, std::string_view detail) {
  return key_to_hex(net::authenticate(pool_key, net::Purpose::kPoolId, detail));
}

std::string key_to_hex(const Key& key) {
  std::array<char, 2 * sizeof(Key) + 1> hex{};
  return sodium_bin2hex(hex.data(), hex.size(), key.data(), key.size());
}

Result<Key> key_from_hex(std::string_view hex) {
  Key key{};
  if (hex.size() != 2 * key.size() ||
      sodium_hex2bin(key.data(), key.size(), hex.data(), hex.size(), nullptr, nullptr, nullptr) != 0) {
    return fail(Code::kInvalid, "a key must be {} hexadecimal digits", 2 * key.size());
  }
  return key;
}

}  // namespace tp
