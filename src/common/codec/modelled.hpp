// Chunks of formats 2 and 3, whose cells are coded by a model that is fitted to the chunk.
#pragma once

#include "common/codec/chunk_format.hpp"

namespace tp::codec {

// Codes the workspace's arrays, which `header` describes and which decode to `decoded`. It may overwrite
// them. Empty if the codes need more than 32 bits.
Buffer write_lattice_chunk(Dtype dtype, const Extent& extent, const ChunkHeader& header, ByteSpan decoded);

// Interpolates the cells that are not among the workspace's escapes, which `header` counts. Empty if they are
// too rough, or if that would not keep the bound of `grid`.
template <class T>
Buffer write_interpolated_chunk(const Quantiser<T>& grid, const Survey<T>& found, const Extent& extent,
                                const ChunkHeader& header, ByteSpan values);

// If it `skims`, it checks only the framing.
bool read_modelled(Dtype dtype, const Extent& extent, std::span<const uint8_t> chunk,
                   std::span<std::byte> values, bool skims);

}  // namespace tp::codec
