// The index file of a whole step has a section for each field and level, so a reader fetches only those that
// it needs. A section is three envelopes: where the boxes lie, their chunks, and the field's figures.
#pragma once

#include "common/format/manifest.hpp"

namespace tp {

// A piece is the boxes that one part has of a field. Their chunks lie end to end. The lists are flat, since a
// step can have millions of boxes. Fields with the same boxes in the same packs have the same layout.
struct IndexLayout {
  // For each piece.
  std::vector<uint32_t> seats;
  std::vector<uint32_t> files;  // Positions in Manifest::files.
  std::vector<uint32_t> box_counts;
  // For each box, its start and then its lengths, along the field's own axes.
  std::vector<uint64_t> boxes;
  std::map<uint32_t, Inset> insets;  // By position, of the boxes that have one.
  MSGPACK_DEFINE(seats, files, box_counts, boxes, insets)

  void add_box(const Box& box, size_t rank, const Inset& inset = {});
};

struct IndexChunks {
  // For each piece, how far it starts after the end of the last one in its file, or else after offset 0.
  std::vector<int64_t> gaps;
  // For each chunk.
  std::vector<uint32_t> sizes;
  std::vector<uint64_t> checksums;
  MSGPACK_DEFINE(gaps, sizes, checksums)
};

Buffer encode_index_layout(const IndexLayout& layout);
Buffer encode_index_chunks(const IndexChunks& chunks);
// Its statistics, analyses and attachments.
Buffer encode_index_figures(const FieldResult& result);

// Of the field at this position in a checked manifest's whole step. Each box becomes a block, whose number is
// its writer's. kCorrupt unless it fits the manifest.
Result<FieldResult> decode_index_section(const Manifest& manifest, uint32_t field, ByteSpan section);

// By seat.
Buffer encode_endings(const std::vector<Digest>& endings);
Result<std::vector<Digest>> decode_endings(ByteSpan section);

}  // namespace tp
