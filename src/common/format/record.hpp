// A record is one encoded block or part: what helpers sync, copy to each other and gather into packs.
#pragma once

#include "common/format/rim.hpp"
#include "common/format/seats.hpp"

namespace tp {

// The solver's own names for a step. They are not part of a block's identity.
struct StepLabel {
  std::optional<int64_t> cycle;
  std::optional<double> time;
  MSGPACK_DEFINE(cycle, time)
};

struct StoredChunk {
  uint32_t size = 0;      // Encoded bytes.
  uint64_t checksum = 0;  // checksum() of them.
  MSGPACK_DEFINE(size, checksum)
};

struct RecordHeader {
  StepIndex step = 0;
  Slot slot = 0;
  Digest digest;
  Box box;
  StepLabel label;
  double error = 0;  // The CodecSettings::error that it was encoded with.
  Stats stats;
  std::vector<StoredChunk> chunks;  // One for each of chunks_with_rim().
  std::optional<PartHead> part;     // Makes it a part, whose chunks common/format/part.hpp describes.
  Rim rim = 0;

  static auto members(auto& h) {
    return std::tie(h.step, h.slot, h.digest, h.box, h.label, h.error, h.stats, h.chunks, h.part, h.rim);
  }
  void msgpack_pack(auto& packer) const { pack_members(packer, members(*this), rim == 0 ? 1 : 0); }
  void msgpack_unpack(const msgpack::object& object) { unpack_members(object, members(*this)); }

  // Of a file that holds such a header.
  [[nodiscard]] uint16_t format_version() const { return part ? 2 : 1; }
  [[nodiscard]] uint64_t body_size() const {
    uint64_t total = 0;
    for (const StoredChunk& chunk : chunks) total += chunk.size;
    return total;
  }
};

struct Record {
  RunId run;
  RecordHeader header;
  Buffers body;  // The encoded chunks, end to end.
};

// What it takes once it is decoded. Statistics of many components can be far larger than the body.
uint64_t memory_of(const Stats& stats);
uint64_t memory_of(const RecordHeader& header);

// True if an untrusted box can be a block, and `chunks` can be its encoded chunks.
bool chunks_fit(const Box& box, Dtype dtype, std::span<const StoredChunk> chunks, Rim rim = 0);
uint64_t cells_counted(const Stats& stats);  // Valid or not.
// True if untrusted statistics can be those of so many cells of this type.
bool stats_fit(const Stats& stats, Dtype dtype, uint64_t cells);
// False if values with these statistics may not be encoded with that CodecSettings::error. Under a bound that
// depends on their range, the sender states the range, and could overstate it.
bool keeps_bound(const FieldSpec& field, const Stats& stats, double error);
// kCorrupt unless the box, the chunk sizes and the statistics of an untrusted header are safe to compute
// with.
Result<> check_header(const RecordHeader& header);

// Of a header that passed that: kInvalid unless its block is declared, with this box and type. Only such
// records may go into a manifest.
Result<> check_declared(const Declaration& declaration, const RecordHeader& header);

// A record as a helper's journal holds it. The body is not copied.
Buffers encode_record(const Record& record);
// What precedes the body, as a record with none. The header is checked.
Result<Record> decode_record_head(ByteSpan bytes);
// kCorrupt unless `body` has the header's size and checksums.
Result<> check_body(const RecordHeader& header, ByteSpan body);
Result<> check_body(const RecordHeader& header, const Buffers& body);
// Checks the header and every chunk's checksum. kCorrupt otherwise. The body is a slice of `bytes`.
Result<Record> decode_record(const Buffer& bytes);

// Whether it is a part that only carries a step's long attributes (common/format/part_builder.hpp). Nothing
// reads it once the step is published, so it is packed apart from the cells.
inline bool has_only_attributes(const RecordHeader& header) {
  return header.part && header.part->raw_bytes == 0 && !is_ending(header.slot);
}

}  // namespace tp
