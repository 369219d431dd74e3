#pragma once

#include "format/chunks.hpp"
#include "protocol/send.hpp"

namespace tp {

struct SummarizedChunk {
  ChunkSummary summary;
  Buffer encoded;
};

// All that is ever done with a chunk's raw values, by a helper or by the rank.
inline SummarizedChunk summarize(const CodecSettings& settings, const Chunk& chunk, ByteSpan values) {
  const Digest digest = digest_of(values);
  EncodedChunk encoded = encode_chunk(settings, chunk.box.extent, values);
  return {{digest, std::move(encoded.stats), checksum(encoded.bytes.span())}, std::move(encoded.bytes)};
}

}  // namespace tp
