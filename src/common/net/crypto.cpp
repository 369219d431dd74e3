#include "common/net/crypto.hpp"

#include <sodium.h>

namespace tp::net {

Key authenticate(const Key& key, Purpose purpose, std::string_view message) {
  const std::string text = static_cast<char>(purpose) + std::string(message);
  Key code{};
  crypto_auth(code.data(), reinterpret_cast<const unsigned char*>(text.data()), text.size(), key.data());
  return code;
}

bool matches(const Key& expected, std::string_view shown) {
  return shown.size() == expected.size() && sodium_memcmp(expected.data(), shown.data(), shown.size()) == 0;
}

}  // namespace tp::net
