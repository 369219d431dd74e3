// Valid declarations and records, for tests, fuzzers and benchmarks.
#pragma once

#include "common/format/chunks.hpp"
#include "common/format/manifest.hpp"

namespace tp {

// Steps 10, 15, 20... "rho" is in all of them, and the 2D "wall" in every other one.
inline Declaration sample_declaration() {
  return normalize({.id = {"jet", "7"},
                    .first_step = 10,
                    .step_stride = 5,
                    .fields = {{.name = "wall", .dimensions = 2, .shape = {1, 4, 6}, .blocks = 3, .every = 2},
                               {.name = "rho",
                                .shape = {4, 4, 4},
                                .blocks = 2,
                                .bound = BoundKind::kAbsolute,
                                .error = 0.25}}})
      .value();
}

// Encodes `values`, the C-order array of `box`.
inline Record encode_block(const FieldSpec& field, Slot slot, const Box& box, ByteSpan values) {
  Record record{.run = {"jet", "7"}, .header = {.slot = slot, .box = box, .error = field.error}};
  std::vector<Digest> digests;
  for (const Chunk& chunk : chunks_of(box, field.dtype)) {
    const ByteSpan raw = values.subspan(chunk.offset, chunk.size);
    const EncodedChunk encoded = encode_chunk(codec_settings(field, 0), chunk.box.extent, raw);
    digests.push_back(digest_of(raw));
    record.header.stats.merge(encoded.stats);
    record.header.chunks.push_back(
        {static_cast<uint32_t>(encoded.bytes.size()), checksum(encoded.bytes.span())});
    record.body.push_back(encoded.bytes);
  }
  record.header.digest = block_digest(box, digests);
  return record;
}

// The whole first step of sample_declaration(). Every cell holds its block's slot, and the last block is
// empty.
inline std::vector<Record> sample_records() {
  const Declaration declaration = sample_declaration();
  std::vector<Record> records;
  for (const Box& box : {Box{{0, 0, 0}, {1, 4, 4}}, Box{{1, 0, 0}, {3, 4, 4}}, Box{{0, 0, 0}, {1, 4, 2}},
                         Box{{0, 0, 2}, {1, 4, 4}}, Box{{0, 4, 6}, {1, 0, 0}}}) {
    const auto slot = static_cast<Slot>(records.size());
    const std::vector<float> values(box.cells(), static_cast<float>(slot));
    const FieldSpec& field = declaration.field_at(slot);
    records.push_back(encode_block(field, slot, box, std::as_bytes(std::span(values))));
  }
  return records;
}

// The records of a pack, as build_manifest() takes them.
inline std::vector<PackedRecord> packed(const std::string& file, const Buffer& pack) {
  std::vector<PackedRecord> records;
  auto entries = decode_pack_index(pack.span()).value();
  records.reserve(entries.size());
  for (PackEntry& entry : entries) records.push_back({file, std::move(entry)});
  return records;
}

inline Manifest sample_manifest() {
  return build_manifest(sample_declaration(), 0, packed("a.pack", join(encode_pack(sample_records()))));
}

}  // namespace tp
