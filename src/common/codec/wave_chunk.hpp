// Chunks in the wave coding. That coding takes 16-bit codes, so this fits escapes and wider codes to it.
#pragma once

#include "common/codec/chunk_format.hpp"
#include "common/codec/frame.hpp"

namespace tp::codec {

// Codes the workspace's arrays, which `header` describes and which decode to `decoded`. It may overwrite
// them. The chunk has at least kLeastWaveCells.
Buffer write_wave_chunk(Dtype dtype, const Extent& extent, const ChunkHeader& header, ByteSpan decoded);

// The frame's patterns are in the workspace. False if it meets damage, which it need not notice.
bool read_wave_chunk(Dtype dtype, const Extent& extent, const Frame& frame, std::span<std::byte> values);

}  // namespace tp::codec
