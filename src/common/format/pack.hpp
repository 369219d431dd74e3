// A pack is an immutable file of records from one step: an envelope with their headers, then their bodies.
//
// A pack of parts is laid out by field, so that one request reads all that it has of a field. After the
// envelope come the sum of its parts (common/format/part_sum.hpp), all their tables, and then the other
// chunks.
//
// A pack of blocks may be sent to the store before all its records have come. It is then a row of sections,
// each laid out like a pack. The envelope of each but the last says that another follows.
#pragma once

#include <functional>

#include "common/format/record.hpp"

namespace tp {

struct FileRange {
  uint64_t offset = 0;
  uint64_t size = 0;
  [[nodiscard]] uint64_t end() const { return offset + size; }
  MSGPACK_DEFINE(offset, size)
};

struct SpreadPart {
  uint32_t position = 0;  // Among the pack's records.
  uint32_t parts_in_pack = 0;
  FileRange sum;  // Empty if the pack has none.
  std::vector<uint64_t> chunk_offsets;
};

struct PackEntry {
  RecordHeader header;
  uint64_t offset = 0;                       // Of the first chunk, from the start of the file.
  std::shared_ptr<const SpreadPart> spread;  // Every part has it. Without it the chunks lie end to end.

  // False if a file of this size has lost some of the body.
  [[nodiscard]] bool fits_in(uint64_t file_size) const;
  // Where the body lies, in its order.
  [[nodiscard]] std::vector<FileRange> ranges() const;
};

// The bytes of a pack, or of its first sections. The bodies are not copied.
struct PackContents {
  Buffers pieces;
  std::vector<StoredChunk> checksums;  // Of all those bytes, in order. A body's are its sender's.
  Buffers envelopes;                   // Of each section.

  // Only for blocks. It pads the section to whole pages.
  void add_section(std::span<const Record> records);
  void add_last_section(std::span<const Record> records);

 private:
  void add_own(const Buffer& piece);
  void add_blocks(const Buffer& envelope, std::span<const Record> records);
  void add_parts(std::span<const Record> records);
};

// With one section.
Buffers encode_pack(std::span<const Record> records);
// `bytes` starts the file and holds at least its envelopes (envelope_size() of FileKind::kPackIndex).
Result<std::vector<PackEntry>> decode_pack_index(ByteSpan bytes);
// The same from its envelopes alone, end to end.
Result<std::vector<PackEntry>> decode_pack_envelopes(ByteSpan bytes);
// The same, from what gives at least the envelope at an offset of the file. The bytes last until its next
// call.
Result<std::vector<PackEntry>> walk_pack_index(const std::function<Result<ByteSpan>(uint64_t)>& envelope_at);
// kCorrupt unless the whole file has every checksum that its index gives.
Result<> check_pack(const Buffer& bytes);

}  // namespace tp
