// The frame around a modelled chunk (docs/codec-format.md). Whatever it holds is safe to decode.
#pragma once

#include <optional>

#include "common/codec/quantiser.hpp"

namespace tp::codec {

struct Frame {
  Method method = Method::kLattice;
  uint32_t cells = 0;
  uint32_t hash = 0;
  uint32_t escapes = 0;
  std::span<const uint8_t> body;
  // Only if there are escapes. The wave coding has its mask in the body.
  std::span<const uint8_t> mask;
  ByteSpan patterns;
};

uint32_t hash_of_values(ByteSpan values);

Buffer write_frame(const Frame& frame);

// Checks all but the chunk of patterns.
std::optional<Frame> read_frame(std::span<const uint8_t> chunk);

}  // namespace tp::codec
