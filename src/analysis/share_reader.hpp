// Reads the chunks of a share in few requests: one for each run of them in a file, and several side by side.
#pragma once

#include <deque>

#include "analysis/analysis.hpp"
#include "analysis/stages.hpp"
#include "format/chunks.hpp"

namespace tp::analysis {

class ShareReader {
 public:
  // Both must outlive it.
  ShareReader(Store& store, const AnalysisShare& share);

  // Blocks until the next few MB are in memory. False at the end.
  Result<bool> fetch();
  [[nodiscard]] bool has_fetched() const { return fetched_ > 0; }
  // The next of those chunks, in the field's order. Its values last until the next call.
  Result<Cells> decode_next();

 private:
  struct Piece {
    const StoredBlock* block = nullptr;
    Chunk chunk;
    StoredChunk stored;
    uint64_t offset = 0;  // In the file.
    Buffer bytes;
  };

  Result<> list_chunks(const StoredBlock& block);
  Result<> read_run(std::span<Piece* const> run) const;
  [[nodiscard]] tl::unexpected<Error> damaged(const StoredBlock& block, std::string_view cause) const;

  Store& store_;
  const AnalysisShare& share_;
  std::deque<const StoredBlock*> unlisted_;
  std::deque<Piece> pieces_;
  size_t fetched_ = 0;  // The first so many of those.
  FreshBuffer values_{kMaxChunkBytes};
};

}  // namespace tp::analysis
