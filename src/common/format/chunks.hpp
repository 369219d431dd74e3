// A block travels, is encoded and is read in chunks, so no raw block is ever held whole by a helper.
// The cut and the digest are part of the stored format.
#pragma once

#include "common/base/digest.hpp"
#include "common/format/declaration.hpp"

namespace tp {

struct Chunk {
  Box box;            // In the field's coordinates.
  size_t offset = 0;  // Bytes from the start of the block's C-order values. A chunk is contiguous there.
  size_t size = 0;    // Raw bytes, at most kMaxChunkBytes.
};

// Cuts a block into runs of whole grids, planes, rows or cells: the largest of these that fit in a chunk.
// In memory order. An empty box has no chunks.
std::vector<Chunk> chunks_of(const Box& box, Dtype dtype, size_t most_bytes = kMaxChunkBytes);

// False for an untrusted box that no field of this type can have as a block: its coordinates would
// overflow, or it is over kMaxBlockBytes as counted_size() has it. chunks_of() needs a box that passes.
bool is_block_sized(const Box& box, Dtype dtype);

// Identifies a block's values and box, given digest_of() each chunk's raw bytes.
Digest block_digest(const Box& box, std::span<const Digest> chunk_digests);

// Whether the codec's bound depends on the range of a block's valid cells.
bool needs_range(const FieldSpec& field);
// What it depends on: the range's width, or for a narrowed field the largest magnitude.
double scale_of(const FieldSpec& field, const ValueRange& range);
// `scale` matters only if needs_range(). The error never exceeds the declared one, whatever the rounding.
CodecSettings codec_settings(const FieldSpec& field, double scale);

}  // namespace tp
