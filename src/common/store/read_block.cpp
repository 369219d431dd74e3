#include "common/store/chunk_reads.hpp"
#include "common/store/results.hpp"

namespace tp {

Result<> read_block(Store& store, const std::string& key, const StoredBlock& block, Dtype dtype,
                    const Box& target, std::span<std::byte> values) {
  invariant(values.size() >= target.cells() * size_of(dtype), "the array holds the target box");
  Result<std::vector<ChunkRead>> all = chunk_reads(key, block, dtype);
  if (!all) return fail(all.error());
  std::vector<ChunkRead*> wanted;
  for (ChunkRead& read : *all) {
    if (intersect(read.chunk.box, target).cells() > 0) wanted.push_back(&read);
  }
  ChunkDecoder decoder(dtype);
  for (const ChunkRequest& request : join_requests(std::move(wanted))) {
    if (Result<> fetched = fetch_request(store, request); !fetched) return fetched;
    for (ChunkRead* read : request) {
      if (Result<> placed = decoder.place(*read, target, values); !placed) return placed;
    }
  }
  return {};
}

}  // namespace tp
