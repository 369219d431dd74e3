#include "common/store/chunk_reads.hpp"

#include <cstring>

namespace tp {
namespace {

constexpr uint64_t kMostChunkRequestBytes = uint64_t{8} << 20;
constexpr uint64_t kCheapGapBytes = uint64_t{256} << 10;  // Cheaper to read through than to ask twice.
constexpr uint64_t kLeadingBytes = uint64_t{4} << 20;     // And as much again may lie between them.

tl::unexpected<Error> damaged_block(const std::string& key, const StoredBlock& block,
                                    std::string_view cause) {
  return fail(Code::kCorrupt, "{}: block {} is damaged: {}", key, block.block, cause);
}

bool is_contiguous_in(const Box& array, const Box& part) {
  Point last = part.ends();
  for (uint64_t& index : last) --index;
  return intersect(array, part) == part &&
         array.position_of(last) - array.position_of(part.first()) < part.cells();
}

}  // namespace

Result<std::vector<ChunkRead>> chunk_reads(const std::string& key, const StoredBlock& block, Dtype dtype) {
  if (!chunks_fit(block.box, dtype, block.chunks))
    return damaged_block(key, block, "its chunks do not fit its box");
  if (block.offset > INT64_MAX) return damaged_block(key, block, "the file is cut short");
  std::vector<ChunkRead> reads;
  reads.reserve(block.chunks.size());
  for (const Chunk& chunk : chunks_of(block.box, dtype))
    reads.push_back(
        {&key, &block, chunk, block.chunks[reads.size()], reads.empty() ? block.offset : reads.back().end()});
  return reads;
}

std::vector<ChunkRequest> join_requests(std::vector<ChunkRead*> chunks, JoinLimits limits) {
  std::ranges::sort(chunks, {},
                    [](const ChunkRead* read) { return std::pair(read->block->file, read->offset); });
  std::vector<ChunkRequest> requests;
  for (auto next = chunks.begin(); next != chunks.end();) {
    const ChunkRead& first = **next;
    ChunkRequest& request = requests.emplace_back(1, *next++);
    uint64_t wanted = first.stored.size;
    for (uint64_t raw = first.chunk.size; next != chunks.end(); request.push_back(*next++)) {
      const ChunkRead& more = **next;
      if (more.block->file != first.block->file || more.offset < request.back()->end()) break;
      const uint64_t gap = more.offset - request.back()->end();
      const uint64_t size = more.end() - first.offset;
      raw += more.chunk.size;
      wanted += more.stored.size;
      if (raw > limits.raw_bytes || size > kMostChunkRequestBytes || gap > limits.skipped_bytes) break;
      // It also reads through wide gaps, as long as half of what it fetches is wanted.
      if (gap > kCheapGapBytes && size > 2 * wanted) break;
      limits.skipped_bytes -= gap;
    }
  }
  return requests;
}

Result<> fetch_request(Store& store, const ChunkRequest& request) {
  const uint64_t start = request.front()->offset;
  const Result<Buffer> bytes = store.read(*request.front()->key, start, request.back()->end() - start);
  if (!bytes) return fail(bytes.error());
  for (ChunkRead* read : request) {
    if (read->end() - start > bytes->size())
      return damaged_block(*read->key, *read->block, "the file is cut short");
    read->bytes = bytes->slice(read->offset - start, read->stored.size);
  }
  return {};
}

void sort_by_block_start(std::span<ChunkRead> chunks) {
  std::ranges::stable_sort(chunks, {}, [](const ChunkRead& read) { return read.block->given_start(); });
}

Result<size_t> fetch_leading(Store& store, std::span<ChunkRead> chunks) {
  std::vector<ChunkRead*> leading;
  for (uint64_t bytes = 0; bytes < kLeadingBytes && leading.size() < chunks.size();) {
    leading.push_back(&chunks[leading.size()]);
    bytes += leading.back()->stored.size + sizeof(ChunkRead);
  }
  const std::vector<ChunkRequest> requests = join_requests(leading, {.skipped_bytes = kLeadingBytes});
  return store.overlap(requests.size(), [&](size_t at) { return fetch_request(store, requests[at]); })
      .map([&] { return leading.size(); });
}

Result<> ChunkDecoder::decode_to(ChunkRead& read, std::span<std::byte> values) const {
  const Buffer bytes = std::exchange(read.bytes, {});
  if (checksum(bytes.span()) != read.stored.checksum)
    return damaged_block(*read.key, *read.block, "a chunk's checksum is wrong");
  const Result<> decoded = decode_chunk(dtype_, read.chunk.box.folded(), bytes.span(), values);
  if (!decoded) return damaged_block(*read.key, *read.block, decoded.error().message);
  return {};
}

Result<ByteSpan> ChunkDecoder::decode(ChunkRead& read) {
  if (!scratch_ || scratch_->bytes.size() < read.chunk.size) scratch_.emplace(read.chunk.size);
  const std::span<std::byte> values = scratch_->bytes.first(read.chunk.size);
  return decode_to(read, values).map([&] { return ByteSpan(values); });
}

Result<> ChunkDecoder::place(ChunkRead& read, const Box& target, std::span<std::byte> values) {
  const Box& source = read.chunk.box;
  const size_t cell_bytes = size_of(dtype_);
  if (is_contiguous_in(target, source))
    return decode_to(read, values.subspan(target.position_of(source.first()) * cell_bytes, read.chunk.size));
  return decode(read).map([&](ByteSpan decoded) {
    const Box both = intersect(source, target);
    Box first_rows = both;
    first_rows.extent[1] = 1;
    for_each_row(first_rows, [&](const Point& corner) {
      std::byte* const to = &values[target.position_of(corner) * cell_bytes];
      const std::byte* const from = &decoded[source.position_of(corner) * cell_bytes];
      for (uint64_t row = 0; row < both.extent[1]; ++row) {
        std::memcpy(to + row * target.extent[2] * cell_bytes, from + row * source.extent[2] * cell_bytes,
                    both.extent[2] * cell_bytes);
      }
    });
  });
}

}  // namespace tp
