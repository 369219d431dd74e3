// A pack is an immutable file of records from one step: an envelope with their headers, then their bodies.
#pragma once

#include "format/record.hpp"

namespace tp {

struct PackEntry {
  RecordHeader header;
  uint64_t offset = 0;  // Of the body, from the start of the file.
};

// The bodies are not copied.
Buffers encode_pack(std::span<const Record> records);
// `bytes` starts the file and holds at least its envelope (envelope_size() of FileKind::kPackIndex).
Result<std::vector<PackEntry>> decode_pack_index(ByteSpan bytes);

}  // namespace tp
