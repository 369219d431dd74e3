// From stored blocks to their values, a chunk at a time: where the chunks lie, which of them share a request,
// and their checks. Damage is kCorrupt.
#pragma once

#include "common/format/chunks.hpp"
#include "common/format/manifest.hpp"
#include "common/store/store.hpp"

namespace tp {

struct ChunkRead {
  const std::string* key = nullptr;  // Of its file.
  const StoredBlock* block = nullptr;
  Chunk chunk;
  StoredChunk stored;
  uint64_t offset = 0;  // In the file.
  Buffer bytes;         // Once it is fetched.

  [[nodiscard]] uint64_t end() const { return offset + stored.size; }
};

// In the block's order. The key and the block must outlive them.
Result<std::vector<ChunkRead>> chunk_reads(const std::string& key, const StoredBlock& block, Dtype dtype);

// Chunks that one request fetches, in their file's order.
using ChunkRequest = std::vector<ChunkRead*>;

struct JoinLimits {
  uint64_t raw_bytes = UINT64_MAX;      // Of one request's chunks, once decoded.
  uint64_t skipped_bytes = UINT64_MAX;  // In the gaps that all the requests together read through.
};
std::vector<ChunkRequest> join_requests(std::vector<ChunkRead*> chunks, JoinLimits limits = {});

// Blocks.
Result<> fetch_request(Store& store, const ChunkRequest& request);

// Puts the blocks in the field's order, and leaves each one's chunks in theirs.
void sort_by_block_start(std::span<ChunkRead> chunks);
// For chunks that must be decoded in their given order. Fetches the first few MB of them, with the requests
// side by side, and returns how many chunks that is. Blocks.
Result<size_t> fetch_leading(Store& store, std::span<ChunkRead> chunks);

// Each call lets go of the chunk's bytes.
class ChunkDecoder {
 public:
  explicit ChunkDecoder(Dtype dtype) : dtype_(dtype) {}

  // The values last until the next call.
  Result<ByteSpan> decode(ChunkRead& read);
  // Sets the chunk's cells in `values`, a C-order array of `target`.
  Result<> place(ChunkRead& read, const Box& target, std::span<std::byte> values);

 private:
  Result<> decode_to(ChunkRead& read, std::span<std::byte> values) const;

  Dtype dtype_;
  std::optional<FreshBuffer> scratch_;
};

}  // namespace tp
