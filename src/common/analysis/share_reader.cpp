#include "common/analysis/share_reader.hpp"

namespace tp::analysis {

// A share's blocks come in the field's order, which only the assembler can tell for the pieces of a nodal
// box.
Result<> ShareReader::list_chunks() {
  for (const StoredBlock& block : share_.blocks) {
    const Result<std::vector<ChunkRead>> own =
        chunk_reads(share_.keys[block.file], block, share_.field.dtype);
    if (!own) return fail(own.error());
    chunks_.insert(chunks_.end(), own->begin(), own->end());
  }
  return {};
}

Result<bool> ShareReader::fetch() {
  if (const Result<> listed = chunks_.empty() ? list_chunks() : Result<>(); !listed)
    return fail(listed.error());
  return fetch_leading(store_, std::span(chunks_).subspan(fetched_)).map([this](size_t more) {
    fetched_ += more;
    return has_fetched();
  });
}

Result<Cells> ShareReader::decode_next() {
  ChunkRead& read = chunks_[decoded_++];
  return decoder_.decode(read).map([&](ByteSpan values) {
    return Cells{read.chunk.box, values, read.block->box};
  });
}

}  // namespace tp::analysis
