// The reader's hot path: from a block's encoded chunks to the caller's array.
#include <chrono>
#include <cstring>

#include "base/parallel.hpp"
#include "format/chunks.hpp"
#include "store/results.hpp"

namespace tp {
namespace {

constexpr uint64_t kMaxReadBytes = uint64_t{8} << 20;
constexpr uint64_t kMaxSkippedBytes = uint64_t{256} << 10;  // Cheaper to read through than to ask twice.
constexpr std::chrono::milliseconds kWorthAThread{1};

struct WantedChunk {
  Box box;
  uint64_t offset = 0;  // In the file.
  StoredChunk stored;
  [[nodiscard]] uint64_t end() const { return offset + stored.size; }
};

std::vector<WantedChunk> chunks_meeting(const StoredBlock& block, Dtype dtype, const Box& target) {
  std::vector<WantedChunk> wanted;
  uint64_t offset = block.offset;
  auto stored = block.chunks.begin();
  for (const Chunk& chunk : chunks_of(block.box, dtype)) {
    if (intersect(chunk.box, target).cells() > 0) wanted.push_back({chunk.box, offset, *stored});
    offset += (stored++)->size;
  }
  return wanted;
}

// The leading chunks that one read should fetch.
std::span<const WantedChunk> first_read(std::span<const WantedChunk> chunks) {
  size_t count = 1;
  while (count < chunks.size() && chunks[count].end() - chunks.front().offset <= kMaxReadBytes &&
         chunks[count].offset - chunks[count - 1].end() <= kMaxSkippedBytes) {
    ++count;
  }
  return chunks.first(count);
}

bool is_contiguous_in(const Box& array, const Box& part) {
  Point last = part.ends();
  for (uint64_t& index : last) --index;
  return intersect(array, part) == part &&
         array.position_of(last) - array.position_of(part.first()) < part.cells();
}

class TargetArray {
 public:
  TargetArray(Dtype dtype, const Box& box, std::span<std::byte> values)
      : dtype_(dtype), box_(box), values_(values) {}

  // `bytes` begin with the first chunk. Codings differ in speed by 25 times, so the time that it takes
  // decides whether the others are worth starting threads for.
  Result<> place_all(std::span<const WantedChunk> chunks, ByteSpan bytes, size_t threads) {
    const auto encoded = [&](size_t i) {
      return bytes.subspan(chunks[i].offset - chunks[0].offset, chunks[i].stored.size);
    };
    const auto began = std::chrono::steady_clock::now();
    Result<> placed = place(chunks[0], encoded(0));
    if (placed && threads > 1 && std::chrono::steady_clock::now() - began > kWorthAThread) {
      return for_each_in_parallel(chunks.size() - 1, threads, [&](size_t i) {
        return TargetArray(dtype_, box_, values_).place(chunks[i + 1], encoded(i + 1));
      });
    }
    for (size_t i = 1; placed && i < chunks.size(); ++i) placed = place(chunks[i], encoded(i));
    return placed;
  }

 private:
  Result<> place(const WantedChunk& chunk, ByteSpan encoded) {
    if (checksum(encoded) != chunk.stored.checksum)
      return fail(Code::kCorrupt, "a chunk's checksum is wrong");
    const size_t size = chunk.box.cells() * size_of(dtype_);
    if (is_contiguous_in(box_, chunk.box)) {
      const size_t offset = box_.position_of(chunk.box.first()) * size_of(dtype_);
      return decode_chunk(dtype_, chunk.box.folded(), encoded, values_.subspan(offset, size));
    }
    if (!scratch_ || scratch_->bytes.size() < size) scratch_.emplace(size);
    const auto decoded = scratch_->bytes.first(size);
    return decode_chunk(dtype_, chunk.box.folded(), encoded, decoded).map([&] {
      copy_rows(chunk.box, decoded);
    });
  }

  void copy_rows(const Box& source, ByteSpan decoded) {
    const Box both = intersect(source, box_);
    const size_t cell_bytes = size_of(dtype_);
    Box first_rows = both;
    first_rows.extent[1] = 1;
    for_each_row(first_rows, [&](const Point& corner) {
      std::byte* const to = &values_[box_.position_of(corner) * cell_bytes];
      const std::byte* const from = &decoded[source.position_of(corner) * cell_bytes];
      for (uint64_t row = 0; row < both.extent[1]; ++row) {
        std::memcpy(to + row * box_.extent[2] * cell_bytes, from + row * source.extent[2] * cell_bytes,
                    both.extent[2] * cell_bytes);
      }
    });
  }

  Dtype dtype_;
  Box box_;
  std::span<std::byte> values_;
  std::optional<FreshBuffer> scratch_;
};

}  // namespace

Result<> read_block(Store& store, const std::string& key, const StoredBlock& block, Dtype dtype,
                    const Box& target, std::span<std::byte> values, size_t threads) {
  invariant(values.size() >= target.cells() * size_of(dtype), "the array holds the target box");
  const auto damaged = [&](std::string_view cause) {
    return fail(Code::kCorrupt, "{}: block {} is damaged: {}", key, block.block, cause);
  };
  if (!chunks_fit(block.box, dtype, block.chunks)) return damaged("its chunks do not fit its box");
  TargetArray array(dtype, target, values);
  const std::vector<WantedChunk> wanted = chunks_meeting(block, dtype, target);
  for (std::span<const WantedChunk> rest = wanted; !rest.empty();) {
    const auto batch = first_read(rest);
    rest = rest.subspan(batch.size());
    const uint64_t start = batch.front().offset;
    const auto bytes = store.read(key, start, batch.back().end() - start);
    if (!bytes) return fail(bytes.error());
    if (bytes->size() != batch.back().end() - start) return damaged("the file is cut short");
    const Result<> placed = array.place_all(batch, bytes->span(), threads);
    if (!placed) return damaged(placed.error().message);
  }
  return {};
}

}  // namespace tp
