// Reads the chunks of a share in few requests: one for each run of them in a file, and several side by side.
#pragma once

#include "common/analysis/analysis.hpp"
#include "common/analysis/stages.hpp"
#include "common/store/chunk_reads.hpp"

namespace tp::analysis {

class ShareReader {
 public:
  // Both must outlive it.
  ShareReader(Store& store, const AnalysisShare& share)
      : store_(store), share_(share), decoder_(share.field.dtype) {}

  // Blocks until the next few MB are in memory. False at the end.
  Result<bool> fetch();
  [[nodiscard]] bool has_fetched() const { return fetched_ > decoded_; }
  // The next of those chunks, in the field's order. Its values last until the next call.
  Result<Cells> decode_next();

 private:
  Result<> list_chunks();

  Store& store_;
  const AnalysisShare& share_;
  std::vector<ChunkRead> chunks_;
  size_t fetched_ = 0;  // The first so many of those.
  size_t decoded_ = 0;
  ChunkDecoder decoder_;
};

}  // namespace tp::analysis
