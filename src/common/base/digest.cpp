#include "common/base/digest.hpp"

#define XXH_STATIC_LINKING_ONLY  // For a state on the stack.
#include <xxhash.h>
#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // Redirects the calls below to the best SIMD version at run time.
#endif

#include "common/base/running_checksum.hpp"

namespace tp {

Digest digest_of(ByteSpan bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.high64, hash.low64};
}

uint64_t checksum(ByteSpan bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint64_t checksum_of_pieces(const Buffers& pieces) {
  XXH3_state_t state{};
  XXH3_64bits_reset(&state);
  for (const Buffer& piece : pieces) XXH3_64bits_update(&state, piece.data(), piece.size());
  return XXH3_64bits_digest(&state);
}

RunningChecksum::RunningChecksum() : state_(std::make_shared<XXH3_state_t>()) {
  XXH3_64bits_reset(state_.get());
}

void RunningChecksum::add(ByteSpan bytes) { XXH3_64bits_update(state_.get(), bytes.data(), bytes.size()); }

uint64_t RunningChecksum::finish() {
  const uint64_t sum = XXH3_64bits_digest(state_.get());
  XXH3_64bits_reset(state_.get());
  return sum;
}

uint64_t mix(uint64_t value, uint64_t seed) { return checksum(std::as_bytes(std::span(&value, 1)), seed); }

}  // namespace tp
