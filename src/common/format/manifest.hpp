// A manifest is a published step. Creating it is what makes the step visible.
#pragma once

#include <map>

#include "common/format/whole_step.hpp"

namespace tp {

// Where the one record that counts for a block lies.
struct StoredBlock {
  uint32_t block = 0;
  Digest digest;
  Box box;
  uint32_t file = 0;  // Position in Manifest::files.
  uint64_t offset = 0;
  std::vector<StoredChunk> chunks;
  MSGPACK_DEFINE(block, digest, box, file, offset, chunks)
  Inset inset{};  // Only whole steps have one, in their index.

  [[nodiscard]] Point given_start() const { return tp::given_start(box, inset); }
};

// Bytes that an analysis made, such as a picture.
struct Attachment {
  std::string name;  // With an ending that tells its type: "slice-z.png".
  uint32_t file = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;
  MSGPACK_DEFINE(name, file, offset, size, checksum)
};

struct FieldResult {
  uint32_t field = 0;  // Position in Declaration::fields.
  std::vector<StoredBlock> blocks;
  Stats stats;
  double error = 0;           // The largest RecordHeader::error among the blocks.
  std::string analysis_json;  // An object with the whole-step analyses by name, or empty.
  std::vector<Attachment> attachments;
  std::optional<Stats> recount;  // If blocks share faces: of the decoded values, with each node once.

  static auto members(auto& r) {
    return std::tie(r.field, r.blocks, r.stats, r.error, r.analysis_json, r.attachments, r.recount);
  }
  void msgpack_pack(auto& packer) const { pack_members(packer, members(*this), recount ? 0 : 1); }
  void msgpack_unpack(const msgpack::object& object) { unpack_members(object, members(*this)); }
};

// A deleted step leaves a tombstone under the manifest's name: a file of zero bytes.
struct Manifest {
  StepIndex step = 0;
  StepLabel label;
  int64_t published_unix_ms = 0;
  std::vector<std::string> files;  // Names in the step's folder. Any other file there is garbage.
  std::vector<FieldResult> fields;
  std::optional<WholeStep> whole;  // In a run of whole steps. There are then no `fields`.
  RunUid run = RunUid::kUnknown;   // Earlier releases did not say.
  MSGPACK_DEFINE(step, label, published_unix_ms, files, fields, whole, run)
};

Buffer encode_manifest(const Manifest& manifest);
// kCorrupt unless every index, name, box and chunk list fits the declaration.
Result<> check_manifest(const Declaration& declaration, const Manifest& manifest);
// The same for one field of a whole step, but for its boxes.
Result<> check_result(const Manifest& manifest, const FieldSpec& field, const FieldResult& result);
// Also checks it as check_manifest() does.
Result<Manifest> decode_manifest(const Declaration& declaration, ByteSpan bytes);

struct PackedRecord {
  std::string file;
  PackEntry entry;
};

// Gathers one record for each of some slots of a step, in slot order, and merges their statistics.
// The label has what the records agree on. It does not ask whether the step is complete.
Manifest build_manifest(const Declaration& declaration, StepIndex step,
                        std::span<const PackedRecord> records);

struct TilingFault {
  std::string message;      // Names the field, the blocks, and the cells that overlap or are left out.
  std::vector<Slot> slots;  // The blocks at fault: those that overlap, or border a hole.
};

// Finds boxes that overlap, or a hole in a field that is not declared to have them. Close to linear time.
std::optional<TilingFault> check_tiling(const Declaration& declaration, const Manifest& manifest);
// The same for one level of a whole step's field. The blocks' numbers, and the slots, are those of writers.
std::optional<TilingFault> check_writers_boxes(const FieldSpec& field, uint32_t level,
                                               std::span<const StoredBlock> blocks);

}  // namespace tp
