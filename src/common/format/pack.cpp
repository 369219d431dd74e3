#include "common/format/pack.hpp"

#include "common/base/piece_cutter.hpp"
#include "common/format/envelope.hpp"
#include "common/format/part_sum.hpp"

namespace tp {
namespace {

// Chunks follow one another with no gaps, so offsets need not be stored: by group, then by record, then in
// the record's own order.
struct PackIndex {
  std::vector<RecordHeader> headers;
  MSGPACK_DEFINE(headers)
};

struct SpreadIndex {
  std::vector<RecordHeader> headers;
  std::vector<uint32_t> groups;  // For each chunk of each record. Empty in version 1, which has one group.
  uint32_t sum_bytes = 0;
  MSGPACK_DEFINE(headers, groups, sum_bytes)

  [[nodiscard]] uint16_t format_version() const { return 2; }
};

// Every version can be read as this one.
struct SectionIndex {
  std::vector<RecordHeader> headers;
  std::vector<uint32_t> groups;
  uint32_t sum_bytes = 0;
  bool has_next = false;
  MSGPACK_DEFINE(headers, groups, sum_bytes, has_next)

  [[nodiscard]] uint16_t format_version() const { return 3; }
};

// So that each section can be written and read back past the page cache.
constexpr uint64_t kSectionAlignment = 4096;

uint64_t padding_after(uint64_t offset) { return -offset % kSectionAlignment; }

std::vector<RecordHeader> headers_of(std::span<const Record> records) {
  std::vector<RecordHeader> headers;
  headers.reserve(records.size());
  for (const Record& record : records) {
    invariant(total_size(record.body) == record.header.body_size(), "a record's body matches its header");
    headers.push_back(record.header);
  }
  return headers;
}

// Each field has a group, after that of the tables. A record that makes no sense stays whole in the first.
std::vector<uint32_t> groups_by_field(std::span<const Record> records,
                                      const std::map<uint32_t, PartTable>& tables) {
  std::vector<size_t> starts;
  size_t chunks = 0;
  for (const Record& record : records)
    starts.push_back(std::exchange(chunks, chunks + record.header.chunks.size()));
  std::vector<uint32_t> groups(chunks);
  std::map<std::pair<std::string_view, uint32_t>, std::vector<std::span<uint32_t>>> fields;
  for (const auto& [part, table] : tables) {
    auto next = fields.begin();  // Most parts have the same fields, so the hint spares the search.
    for (const Section& section : table.sections) {
      if (section.chunk_count == 0) continue;
      next = fields.try_emplace(next, {section.name, section.level});
      (next++)->second.push_back(
          std::span(groups).subspan(starts[part] + section.first_chunk, section.chunk_count));
    }
  }
  for (uint32_t group = 0; const auto& [field, sections] : fields) {
    ++group;
    for (const std::span<uint32_t> section : sections) std::ranges::fill(section, group);
  }
  return groups;
}

// Empty if it would be too large.
Buffer sum_to_store(const std::map<uint32_t, PartTable>& tables) {
  const Result<PartSum> sum = sum_parts(tables, {.most_bytes = 6 * kMostStoredSumBytes});
  const Buffer summed = sum && !sum->rest ? encode_part_sum(*sum) : Buffer();
  return summed.size() <= kMostStoredSumBytes ? summed : Buffer();
}

Result<> place_spread_chunks(const SectionIndex& index, uint64_t start, std::span<PackEntry> entries) {
  size_t chunks = 0;
  for (const PackEntry& entry : entries) chunks += entry.header.chunks.size();
  if (index.groups.size() != chunks || std::ranges::max(index.groups) > chunks)
    return fail(Code::kCorrupt, "a pack's order does not fit its records");
  std::vector<uint64_t> next(std::ranges::max(index.groups) + 1);
  auto group = index.groups.begin();
  for (const PackEntry& entry : entries) {
    for (const StoredChunk& chunk : entry.header.chunks) next[*group++] += chunk.size;
  }
  uint64_t end = start + index.sum_bytes;
  for (uint64_t& size : next) size = std::exchange(end, end + size);
  group = index.groups.begin();
  for (uint32_t position = 0; position < entries.size(); ++position) {
    PackEntry& entry = entries[position];
    SpreadPart spread{position, static_cast<uint32_t>(entries.size()), {start, index.sum_bytes}};
    spread.chunk_offsets.reserve(entry.header.chunks.size());
    for (const StoredChunk& chunk : entry.header.chunks) {
      spread.chunk_offsets.push_back(next[*group]);
      next[*group++] += chunk.size;
    }
    if (!spread.chunk_offsets.empty()) entry.offset = spread.chunk_offsets.front();
    entry.spread = std::make_shared<const SpreadPart>(std::move(spread));
  }
  return {};
}

}  // namespace

std::vector<FileRange> PackEntry::ranges() const {
  if (!spread) return {{offset, header.body_size()}};
  std::vector<FileRange> all(header.chunks.size());
  for (size_t i = 0; i < all.size(); ++i) all[i] = {spread->chunk_offsets[i], header.chunks[i].size};
  return all;
}

void PackContents::add_own(const Buffer& piece) {
  if (piece.empty()) return;
  pieces.push_back(piece);
  checksums.push_back({static_cast<uint32_t>(piece.size()), checksum(piece.span())});
}

void PackContents::add_blocks(const Buffer& envelope, std::span<const Record> records) {
  add_own(envelopes.emplace_back(envelope));
  for (const Record& record : records) {
    pieces.insert(pieces.end(), record.body.begin(), record.body.end());
    checksums.insert(checksums.end(), record.header.chunks.begin(), record.header.chunks.end());
  }
}

void PackContents::add_parts(std::span<const Record> records) {
  invariant(pieces.empty(), "a pack of parts has one section");
  std::map<uint32_t, PartTable> tables;
  for (uint32_t i = 0; i < records.size(); ++i) {
    if (!records[i].header.part) continue;
    if (Result<PartTable> table = decode_part_table(records[i])) tables.emplace(i, std::move(*table));
  }
  // The sum of one part would only repeat its table.
  const Buffer summed =
      tables.size() == records.size() && records.size() > 1 ? sum_to_store(tables) : Buffer();
  const SpreadIndex index{headers_of(records), groups_by_field(records, tables),
                          static_cast<uint32_t>(summed.size())};
  std::vector<PackContents> grouped(std::ranges::max(index.groups) + 1);
  auto next = index.groups.begin();
  for (const Record& record : records) {
    PieceCutter body(record.body);
    for (const StoredChunk& chunk : record.header.chunks) {
      PackContents& group = grouped[*next++];
      body.take(chunk.size, group.pieces);
      group.checksums.push_back(chunk);
    }
  }
  add_own(envelopes.emplace_back(wrap(FileKind::kPackIndex, index)));
  add_own(summed);
  for (PackContents& group : grouped) {
    std::ranges::move(group.pieces, std::back_inserter(pieces));
    checksums.insert(checksums.end(), group.checksums.begin(), group.checksums.end());
  }
}

void PackContents::add_section(std::span<const Record> records) {
  add_blocks(wrap(FileKind::kPackIndex, SectionIndex{.headers = headers_of(records), .has_next = true}),
             records);
  add_own(Buffer(std::string(padding_after(total_size(pieces)), '\0')));
}

void PackContents::add_last_section(std::span<const Record> records) {
  if (std::ranges::any_of(records, [](const Record& record) { return record.header.part.has_value(); }))
    return add_parts(records);
  add_blocks(wrap(FileKind::kPackIndex, PackIndex{headers_of(records)}), records);
}

Buffers encode_pack(std::span<const Record> records) {
  PackContents pack;
  pack.add_last_section(records);
  return std::move(pack.pieces);
}

Result<std::vector<PackEntry>> walk_pack_index(const std::function<Result<ByteSpan>(uint64_t)>& envelope_at) {
  std::vector<PackEntry> entries;
  for (uint64_t offset = 0;; offset += padding_after(offset)) {
    const Result<ByteSpan> bytes = envelope_at(offset);
    if (!bytes) return fail(bytes.error());
    auto index = unwrap<SectionIndex>(FileKind::kPackIndex, *bytes);
    if (!index) return fail(index.error());
    const bool is_only_section = offset == 0 && !index->has_next;
    const uint64_t start = offset += *envelope_size(FileKind::kPackIndex, *bytes);
    bool is_spread = !index->groups.empty();
    entries.reserve(entries.size() + index->headers.size());
    for (RecordHeader& header : index->headers) {
      if (auto checked = check_header(header); !checked) return fail(checked.error());
      is_spread = is_spread || header.part;
      entries.push_back({std::move(header), offset});
      offset += entries.back().header.body_size();
    }
    if (is_spread && !is_only_section) return fail(Code::kCorrupt, "a pack of parts has several sections");
    if (is_spread) return place_spread_chunks(*index, start, entries).map([&] { return std::move(entries); });
    if (!index->has_next) return entries;
  }
}

Result<std::vector<PackEntry>> decode_pack_index(ByteSpan bytes) {
  return walk_pack_index([&](uint64_t offset) { return bytes.subspan(std::min(offset, bytes.size())); });
}

Result<std::vector<PackEntry>> decode_pack_envelopes(ByteSpan bytes) {
  return walk_pack_index([&](uint64_t /*offset*/) {
    const size_t size = envelope_size(FileKind::kPackIndex, bytes).value_or(0);
    return std::exchange(bytes, bytes.subspan(std::min(size, bytes.size())));
  });
}

}  // namespace tp
