// The two things that keys and handshakes take from libsodium.
#pragma once

#include "common/base/buffer.hpp"
#include "common/net/credentials.hpp"

namespace tp::net {

// Every use of a key has its own purpose, so a value shown for one is worthless for another.
enum class Purpose : uint8_t {
  kUserKey = 1,
  kAcceptorProof = 2,
  kConnectorProof = 3,
  kPoolId = 4,
  kSignatures = 5,
  kLaterUserKey = 6,
  kTokenId = 7,
  kRevocationProof = 8
};

// HMAC-SHA-512-256 of the purpose's byte and then `message`.
Key authenticate(const Key& key, Purpose purpose, std::string_view message);
// In constant time.
bool matches(const Key& expected, std::string_view shown);

}  // namespace tp::net
