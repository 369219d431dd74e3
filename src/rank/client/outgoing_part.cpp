#include "rank/client/outgoing_part.hpp"

#include "common/format/part.hpp"

namespace tp {
namespace {

Record built_record(const Buffers& encoded) {
  Result<Record> part = decode_record_head(encoded.front().span());
  invariant(part.has_value(), "a built part has a head");
  part->body.assign(encoded.begin() + 1, encoded.end());
  return std::move(*part);
}

// A piece of a built part is a run of whole chunks, of which the table is the first.
Buffers shrink_part(const Buffers& encoded, size_t piece) {
  Record part = built_record(encoded);
  auto stored = part.header.chunks.begin();
  const Buffer table_bytes = part.body.front().slice(0, stored->size);
  const Result<PartTable> table = decode_part_table(part.header, table_bytes);
  invariant(table.has_value(), "a built part has a table");

  const size_t begin = total_size({part.body.begin(), part.body.begin() + piece});
  Buffer& bytes = part.body.at(piece);
  Buffers shrunk(piece == 0 ? 1 : 0, table_bytes);
  size_t next = table_bytes.size();
  ChunksOfSections cut(*table);
  for (const Section& section : table->sections) {
    const Dtype dtype = table->forms[section.form].dtype;
    for (const Chunk& chunk : cut.of(section)) {
      const size_t at = std::exchange(next, next + (++stored)->size);
      if (at < begin || at >= begin + bytes.size()) continue;
      const Buffer& fewer =
          shrunk.emplace_back(shrink_chunk(dtype, chunk.box.folded(), bytes.slice(at - begin, stored->size)));
      *stored = {static_cast<uint32_t>(fewer.size()), checksum(fewer.span())};
    }
  }
  bytes = join(shrunk);
  return encode_record(part);
}

}  // namespace

OutgoingBlock outgoing_part(const Record& part) {
  const RecordHeader& header = part.header;
  return {.step = header.step,
          .slot = header.slot,
          .label = header.label,
          .digest = header.digest,
          .record = encode_record(part),
          .shrink = shrink_part};
}

void move_part(OutgoingBlock& part, StepIndex step) {
  if (std::exchange(part.step, step) == step) return;
  Record record = built_record(part.record);
  record.header.step = step;
  part.record = encode_record(record);
}

}  // namespace tp
