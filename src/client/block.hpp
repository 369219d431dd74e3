#pragma once

#include <functional>

#include "format/chunks.hpp"
#include "protocol/send.hpp"

namespace tp {

// Gives the raw C-order bytes of one chunk: the same each time that it is asked.
using ChunkSource = std::function<Buffer(const Chunk&)>;

using BlockKey = std::pair<StepIndex, Slot>;

// A checked block, ready to be sent any number of times.
struct OutgoingBlock {
  StepIndex step = 0;
  Slot slot = 0;
  Box box;
  StepLabel label;
  Digest digest;
  double value_range = 0;  // Measured only under a range-relative bound.
  ChunkSource values;
  Buffers record;  // Optional: the block compressed ahead, by compress().

  [[nodiscard]] BlockKey key() const { return {step, slot}; }
  [[nodiscard]] RawBlock raw() const { return {slot, digest, box, label, value_range}; }
};

// Checks a block against the declaration (kInvalid names the cause) and reads it once for its digest.
// Runs on any thread.
Result<OutgoingBlock> prepare_block(const Declaration& declaration, int64_t step, uint32_t field,
                                    int64_t block, const Box& box, const StepLabel& label,
                                    ChunkSource values);

// Sets block.record. Runs on any thread.
Result<> compress(const Declaration& declaration, OutgoingBlock& block);

// A source for a block that lies contiguous in memory.
inline ChunkSource chunks_from(Buffer values) {
  return [values = std::move(values)](const Chunk& chunk) { return values.slice(chunk.offset, chunk.size); };
}

}  // namespace tp
