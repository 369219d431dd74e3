// A part is a record with many arrays of one writer's step.
//
// Its header has `part`, and no box, error or statistics. Chunk 0 of its body is the *table*. The others are
// the codec's chunks: section after section, box after box, each box cut by chunks_of(). So whatever holds,
// copies or rebuilds a record needs to know nothing of parts, and a pack can put the chunks in any order.
#pragma once

#include "common/format/chunks.hpp"
#include "common/format/nodal.hpp"
#include "common/format/record.hpp"

namespace tp {

constexpr uint64_t kPartBytes = uint64_t{8} << 20;      // Raw. What writers aim at.
constexpr uint64_t kMaxPartBytes = uint64_t{64} << 20;  // Raw, with scalars and texts.
constexpr size_t kMaxArraysInAPart = 16384;
constexpr size_t kMaxTableBytes = size_t{32} << 20;
constexpr size_t kMaxTextBytes = size_t{4} << 20;
constexpr uint32_t kMaxLevels = 64;
constexpr size_t kMaxFieldsInAStep = 4096;
constexpr size_t kMaxArraysInAStep = size_t{1} << 24;
constexpr size_t kLeastLongAttributeBytes = 256;
constexpr uint64_t kMaxRows = uint64_t{1} << 48;

enum class ArrayKind : uint8_t {
  kBoxes = 0,
  // A column, named "TABLE/COLUMN" with no slash in COLUMN. Its field has one axis of kMaxRows, and a box
  // starts at the number of rows that this writer has appended to the table before it, in this step.
  kRows = 1,
  kScalar = 2,  // Its field has one axis of 1.
  kText = 3,    // Likewise, of uint8. UTF-8.
};

constexpr bool has_boxes(ArrayKind kind) { return kind <= ArrayKind::kRows; }

// All that a part has of one field on one level. The views lie in PartTable::bytes.
struct Section {
  std::string_view name;
  std::string_view units;
  ArrayKind kind = ArrayKind::kBoxes;
  uint32_t level = 0;
  uint32_t form = 0;    // Position in PartTable::forms.
  uint32_t layout = 0;  // Position in PartTable::layouts. That of a scalar or text is empty.
  double error = 0;     // The CodecSettings::error that it was encoded with.
  // The bytes of a scalar or text. Otherwise the statistics of all its boxes: see PartTable::read_stats().
  std::string_view value;
  std::vector<Rim> rims;       // None, or one for each box. Their chunks follow those of the last box.
  std::optional<double> mark;  // The `missing_value` that its writer knew, and left out of the statistics.

  static auto members(auto& s) {
    return std::tie(s.name, s.units, s.kind, s.level, s.form, s.layout, s.error, s.value, s.rims, s.mark);
  }
  void msgpack_pack(auto& packer) const {
    pack_members(packer, members(*this), mark ? 0 : rims.empty() ? 2 : 1);
  }
  void msgpack_unpack(const msgpack::object& object) { unpack_members(object, members(*this)); }

  // These follow from the rest.
  uint64_t cells = 0;
  uint32_t first_chunk = 0;  // Position in RecordHeader::chunks.
  uint32_t chunk_count = 0;  // Without those of rims.
  uint64_t offset = 0;       // Of those chunks, in the record's body.
  uint64_t size = 0;
};

// By the name of their field. Those of the run itself have an empty one.
using StepAttributes = std::map<std::string, Attributes>;

using AttributeName = std::pair<std::string, std::string>;  // Its field's, and its own.

// Stands for a long value that a writer of an earlier release had sent with an earlier step.
struct RepeatedAttribute {
  Digest digest;
  StepIndex sent = 0;
  bool operator==(const RepeatedAttribute&) const = default;
  MSGPACK_DEFINE(digest, sent)
};
using RepeatedAttributes = std::map<AttributeName, RepeatedAttribute>;

inline Digest digest_of_attribute(const Attribute& value) { return digest_of(bytes_of(serialize(value))); }

struct PartTable {
  // What sections share. A form is a field with no name, units or attributes.
  std::vector<FieldSpec> forms;
  std::vector<std::vector<CutBox>> layouts;  // No box is empty.
  std::vector<Section> sections;             // By name, then level. Each pair once.
  StepAttributes attributes;
  RepeatedAttributes repeated;
  Buffer bytes;

  static auto members(auto& t) { return std::tie(t.forms, t.layouts, t.sections, t.attributes, t.repeated); }
  void msgpack_pack(auto& packer) const { pack_members(packer, members(*this), repeated.empty() ? 1 : 0); }
  void msgpack_unpack(const msgpack::object& object) { unpack_members(object, members(*this)); }

  [[nodiscard]] FieldSpec field_of(const Section& section) const;  // With no attributes.
  // Of a section that has boxes. kCorrupt unless they are plausible.
  [[nodiscard]] Result<> read_stats(const Section& section, Stats& stats) const;
};

// The chunks of a table's sections, in the order of the body. Sections in a row most often have the same.
class ChunksOfSections {
 public:
  explicit ChunksOfSections(const PartTable& table) : table_(table) {}
  std::span<const Chunk> of(const Section& section);  // Valid until the next call.

 private:
  const PartTable& table_;
  std::optional<std::pair<uint32_t, Dtype>> last_;
  std::vector<Rim> last_rims_;
  std::vector<Chunk> chunks_;
};

// Checks all of a table that does not depend on the codec, and counts each section's cells. Gives the raw
// bytes, or kInvalid with the cause.
Result<uint64_t> measure_part_table(PartTable& table);

// `header` is a part's and has passed check_header(), and `table` is its chunk 0. Checks all but the
// statistics and the other chunks, so that any index or box in the result is safe to use. kCorrupt otherwise.
Result<PartTable> decode_part_table(const RecordHeader& header, Buffer table);
// The same, from a whole record.
Result<PartTable> decode_part_table(const Record& part);

// What a helper asks of a part before it gives a receipt: its table and statistics are sound, it keeps its
// bounds, and every chunk decodes. kInvalid names the cause.
Result<> check_part(const Record& part);

}  // namespace tp
