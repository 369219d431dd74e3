#include "format/pack.hpp"

#include "format/envelope.hpp"

namespace tp {
namespace {

// The bodies follow the envelope in this order, with no gaps, so offsets need not be stored.
struct PackIndex {
  std::vector<RecordHeader> headers;
  MSGPACK_DEFINE(headers)
};

}  // namespace

Buffers encode_pack(std::span<const Record> records) {
  PackIndex index;
  Buffers pieces(1);
  for (const Record& record : records) {
    invariant(total_size(record.body) == record.header.body_size(), "a record's body matches its header");
    index.headers.push_back(record.header);
    pieces.insert(pieces.end(), record.body.begin(), record.body.end());
  }
  pieces.front() = wrap(FileKind::kPackIndex, index);
  return pieces;
}

Result<std::vector<PackEntry>> decode_pack_index(ByteSpan bytes) {
  auto index = unwrap<PackIndex>(FileKind::kPackIndex, bytes);
  if (!index) return fail(index.error());
  std::vector<PackEntry> entries;
  entries.reserve(index->headers.size());
  uint64_t offset = *envelope_size(FileKind::kPackIndex, bytes);
  for (RecordHeader& header : index->headers) {
    if (auto checked = check_header(header); !checked) return fail(checked.error());
    entries.push_back({std::move(header), offset});
    offset += entries.back().header.body_size();
  }
  return entries;
}

}  // namespace tp
