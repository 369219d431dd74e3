// XXH3 hashes. They detect damage and tell blocks apart; they do not resist an attacker.
#pragma once

#include <compare>

#include "common/base/serial.hpp"

namespace tp {

struct Digest {
  uint64_t high = 0;
  uint64_t low = 0;
  auto operator<=>(const Digest&) const = default;
  MSGPACK_DEFINE(high, low)
};

Digest digest_of(ByteSpan bytes);
uint64_t checksum(ByteSpan bytes, uint64_t seed = 0);
// Equal to checksum(join(pieces)), without the copy.
uint64_t checksum_of_pieces(const Buffers& pieces);

// Scrambles a number, for orders and choices that every node must derive alike.
uint64_t mix(uint64_t value, uint64_t seed);

}  // namespace tp
