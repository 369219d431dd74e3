// How much of a block goes with each sounding. No I/O.
//
// Any number of ranks can find a link empty in the same moment. So the last sounding takes up to an eighth of
// the bytes that it lets pass: only a few of those fit into its time, however many try. A small one goes
// first, so that it costs little to find the link full.
#pragma once

#include <algorithm>

#include "codec/codec.hpp"
#include "env/loop.hpp"

namespace tp {

struct Probe {
  size_t bytes = 0;       // Raw, from the start of the first missing chunk.
  bool is_chunk = false;  // That is all of it.
  bool more = false;      // If it passes, another follows.

  // What its own bytes may take on a link that is not full.
  [[nodiscard]] Duration time() const {
    constexpr Duration kChunkTime = 50ms;
    return kChunkTime * static_cast<int64_t>(bytes) / static_cast<int64_t>(kMaxChunkBytes);
  }
};

// The helper lacks `missing` bytes, of which `chunk` are in the first chunk. An older one takes no lead, and
// so no part of a chunk.
inline Probe next_probe(const Probe& last, size_t missing, size_t chunk, bool takes_lead) {
  if (!takes_lead) return missing > chunk ? Probe{chunk, true} : Probe{};
  constexpr size_t kMostBytes = size_t{256} << 10;  // Or those that fail would take much of the link.
  const size_t bytes = std::min({missing / (last.more ? 8 : 256), chunk, kMostBytes});
  const bool is_chunk = bytes > 0 && bytes == chunk;
  return {bytes, is_chunk, !last.more && !is_chunk && bytes < kMostBytes};
}

}  // namespace tp
