// Turns a block's raw chunks into a record, each while it is in cache: in a rank, or in a helper. No I/O.
#pragma once

#include "common/format/chunks.hpp"
#include "common/format/no_data.hpp"
#include "common/protocol/send.hpp"

namespace tp {

class RecordBuilder {
 public:
  // The block must have passed Declaration::check_block().
  RecordBuilder(const Declaration& declaration, StepIndex step, const RawBlock& block);

  // Null once it has them all.
  [[nodiscard]] const Chunk* next_chunk() const;
  // The values must not change during the call, or the record may contradict its own statistics. Gives their
  // digest.
  Digest add(ByteSpan values);
  // For a block whose digest and label were not settled at the start.
  void settle(const RawBlock& block) {
    record_.header.digest = block.digest;
    record_.header.label = block.label;
    with_rim_ = block.with_rim;
  }
  // Requires all chunks. kUnavailable if they do not match the digest.
  Result<Record> finish();

 private:
  NoData no_data_;
  CodecSettings settings_;
  std::vector<Chunk> chunks_;
  std::vector<Digest> digests_;
  size_t own_chunks_ = 0;
  Digest with_rim_;
  Record record_;
};

// Recodes one chunk of what encode_record() has made of a builder's record. It decodes to the same values.
Buffers shrink_record(Dtype dtype, Buffers encoded, size_t chunk);

}  // namespace tp
