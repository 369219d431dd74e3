// A block travels, is encoded and is read in chunks, so no raw block is ever held whole by a helper.
// The cut and the digest are part of the stored format.
#pragma once

#include "base/digest.hpp"
#include "format/declaration.hpp"

namespace tp {

struct Chunk {
  Box box;            // In the field's coordinates.
  size_t offset = 0;  // Bytes from the start of the block's C-order values. A chunk is contiguous there.
  size_t size = 0;    // Raw bytes, at most kMaxChunkBytes.
};

// Cuts a block into runs of whole planes, or of whole rows if a plane is too large, or else of cells.
// In memory order. An empty box has no chunks.
std::vector<Chunk> chunks_of(const Box& box, Dtype dtype);

// False for an untrusted box that no field of this type can have as a block: its coordinates would
// overflow, or it is over kMaxBlockBytes as counted_size() has it. chunks_of() needs a box that passes.
bool is_block_sized(const Box& box, Dtype dtype);

// Identifies a block's values and box, given digest_of() each chunk's raw bytes.
Digest block_digest(const Box& box, std::span<const Digest> chunk_digests);

// `block_range` is max - min of the block's valid cells, and matters only under a range-relative bound.
// The error never exceeds the declared one, whatever the rounding.
CodecSettings codec_settings(const FieldSpec& field, double block_range);

}  // namespace tp
