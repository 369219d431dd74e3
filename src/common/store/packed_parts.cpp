#include "common/store/packed_parts.hpp"

namespace tp {
namespace {

// The bytes of a file from the first of some ranges to the last.
class Stretch {
 public:
  void cover(uint64_t offset, uint64_t size) {
    from_ = std::min(from_, offset);
    to_ = std::max(to_, offset + size);
  }

  Result<> fetch(Store& store, const std::string& key) {
    if (to_ <= from_) return {};
    return store.read(key, from_, to_ - from_).and_then([&](const Buffer& bytes) {
      bytes_ = bytes;
      return bytes.size() == to_ - from_ ? Result<>() : fail(Code::kCorrupt, "{} is cut short", key);
    });
  }

  [[nodiscard]] Buffer at(uint64_t offset, uint64_t size) const { return bytes_.slice(offset - from_, size); }

 private:
  uint64_t from_ = UINT64_MAX;
  uint64_t to_ = 0;
  Buffer bytes_;
};

Result<PartSum> sum_of_tables(Store& store, const std::string& key, std::span<const PackEntry* const> parts,
                              const NameRange& range) {
  Stretch stretch;
  for (const PackEntry* part : parts) stretch.cover(part->offset, part->header.chunks.front().size);
  if (const Result<> fetched = stretch.fetch(store, key); !fetched) return fail(fetched.error());
  std::map<uint32_t, PartTable> tables;
  for (const PackEntry* part : parts) {
    Result<PartTable> table =
        decode_part_table(part->header, stretch.at(part->offset, part->header.chunks.front().size));
    if (!table) return fail(Code::kCorrupt, "{}: {}", key, table.error().message);
    tables.emplace(part->spread->position, std::move(*table));
  }
  return sum_parts(tables, range);
}

bool has_stored_sum(std::span<const PackEntry* const> parts) {
  const SpreadPart& first = *parts.front()->spread;
  return first.sum.size > 0 && first.sum.size <= kMostStoredSumBytes && first.parts_in_pack == parts.size();
}

}  // namespace

Result<Buffers> read_packed_bodies(Store& store, const std::string& key, std::span<const PackEntry> entries) {
  Stretch stretch;
  for (const PackEntry& entry : entries) {
    for (const FileRange& range : entry.ranges()) stretch.cover(range.offset, range.size);
  }
  return stretch.fetch(store, key).map([&] {
    Buffers bodies;
    for (const PackEntry& entry : entries) {
      Buffers pieces;
      for (const FileRange& range : entry.ranges()) pieces.push_back(stretch.at(range.offset, range.size));
      bodies.push_back(join(pieces));
    }
    return bodies;
  });
}

Result<PartSum> read_part_sum(Store& store, const std::string& key, std::span<const PackEntry* const> parts,
                              const NameRange& range) {
  const SpreadPart& first = *parts.front()->spread;
  if (has_stored_sum(parts)) {
    const Result<Buffer> bytes = store.read(key, first.sum.offset, first.sum.size);
    if (!bytes) return fail(bytes.error());
    std::vector<const RecordHeader*> headers(parts.size());
    std::ranges::transform(parts, headers.begin(), [](const PackEntry* part) { return &part->header; });
    if (Result<PartSum> sum = decode_part_sum(bytes->span(), headers)) return sum;
  }
  return sum_of_tables(store, key, parts, range);
}

// A byte of MessagePack may become a node of 24 bytes in the decoder's tree, and then up to 10 of statistics.
uint64_t memory_to_sum(std::span<const PackEntry* const> parts, const NameRange& range) {
  if (has_stored_sum(parts)) return 34 * parts.front()->spread->sum.size;
  uint64_t tables = 0;
  for (const PackEntry* part : parts) tables += part->header.chunks.front().size;
  return 4 * tables + std::min(10 * tables, range.most_bytes);
}

}  // namespace tp
