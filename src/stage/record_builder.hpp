// Turns a block's chunks into a record as they arrive, while each is still in cache. No I/O.
#pragma once

#include "protocol/summarize.hpp"

namespace tp {

class RecordBuilder {
 public:
  // The offer must have passed Declaration::check_block().
  RecordBuilder(const Declaration& declaration, const Offer& offer);

  // Ignores a chunk that it has, or whose lead it lacks. kInvalid if the chunk cannot belong to the block.
  Result<> add(const ChunkData& message, const Buffer& payload);
  // Keeps bytes that come ahead of the rest of their chunk, unless they are more than a chunk can have.
  void add_lead(const Buffer& bytes);
  void drop_lead() { lead_ = {}; }
  // Requires all chunks, and gives their memory away. kUnavailable if they do not match the digest.
  Result<Record> finish();

  [[nodiscard]] std::vector<bool> has_chunk() const;
  [[nodiscard]] const size_t& received() const { return received_; }
  [[nodiscard]] bool complete() const { return received_ == chunks_.size(); }
  [[nodiscard]] uint64_t missing_bytes() const { return missing_bytes_; }
  [[nodiscard]] uint64_t held_bytes() const { return held_bytes_ + lead_.size(); }

 private:
  Result<> add_whole(const ChunkData& message, const Buffer& payload);

  Offer offer_;
  bool range_relative_;
  CodecSettings settings_;
  std::vector<Chunk> chunks_;
  std::vector<std::optional<SummarizedChunk>> pieces_;
  Buffer lead_;
  size_t received_ = 0;
  uint64_t missing_bytes_ = 0;
  uint64_t held_bytes_ = 0;
};

}  // namespace tp
