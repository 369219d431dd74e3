#pragma once

#include <functional>

#include "common/protocol/record_builder.hpp"

namespace tp {

// Gives the raw C-order bytes of one chunk: the same each time that it is asked.
using ChunkSource = std::function<Buffer(const Chunk&)>;

// Gives a record again with one piece of its body in fewer bytes, which decode to the same values. It owns
// what it uses, and runs on any thread.
using ShrinkPiece = std::function<Buffers(Buffers record, size_t piece)>;

// For a stand-in that lacks the core which a real rank has: the record with every piece shrunk, and how long
// that took. It is used only once the block has waited as long.
struct ShrunkAhead {
  Buffers record;
  Duration took{0};
};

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
  Buffers record;      // Optional: the block compressed ahead, by compress().
  ShrinkPiece shrink;  // Optional.
  std::optional<ShrunkAhead> shrunk;
  std::optional<RecordBuilder> begun;  // With the chunks that were compressed as they were digested.
  bool is_presumed_new = false;        // Of an ending: it is no resend.
  std::optional<int64_t> follows;      // If so, the number of the step that was counted before it.
  Rim rim = 0;
  Digest with_rim;

  [[nodiscard]] BlockKey key() const { return {step, slot}; }
  [[nodiscard]] RawBlock raw() const { return {slot, digest, box, label, value_range, rim, with_rim}; }
};

// Checks a block against the declaration (kInvalid names the cause) and reads it once for its digest.
// Until `compress_until` it compresses in the same pass. Runs on any thread.
Result<OutgoingBlock> prepare_block(const Declaration& declaration, int64_t step, uint32_t field,
                                    int64_t block, const Box& box, const StepLabel& label, ChunkSource values,
                                    Instant compress_until = Instant::min(), Rim rim = 0);

// Gives that chunk's digest.
Digest add_next_chunk(RecordBuilder& builder, const ChunkSource& values);

// Sets block.record. Runs on any thread.
Result<> compress(const Declaration& declaration, OutgoingBlock& block);

// A source for a block that lies contiguous in memory.
inline ChunkSource chunks_from(Buffer values) {
  return [values = std::move(values)](const Chunk& chunk) { return values.slice(chunk.offset, chunk.size); };
}

}  // namespace tp
