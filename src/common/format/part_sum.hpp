// What the tables of some parts say, field by field. A pack carries the sum of its parts, so that the helpers
// that write packs share the work that would otherwise fall to the step's assembler.
#pragma once

#include "common/format/part.hpp"

namespace tp {

// The sections of one field and level that agree in everything but their boxes.
struct FieldSum {
  std::string name;
  std::string units;
  ArrayKind kind = ArrayKind::kBoxes;
  uint32_t level = 0;
  uint32_t form = 0;    // Position in PartSum::forms.
  uint32_t roster = 0;  // Position in PartSum::rosters.
  std::string value;    // Of a scalar or text.
  double error = 0;     // The largest.
  Stats stats;
  // For each entry of the roster, as Section has them.
  std::vector<uint32_t> first_chunks;
  std::vector<uint32_t> chunk_counts;
  std::optional<double> mark;
  MSGPACK_DEFINE(name, units, kind, level, form, roster, value, error, stats, first_chunks, chunk_counts,
                 mark)
};

struct PartBoxes {
  uint32_t part = 0;    // Position in the pack.
  uint32_t layout = 0;  // Position in PartSum::layouts.
  MSGPACK_DEFINE(part, layout)
};

struct GivenAttributes {
  uint32_t part = 0;  // The first that gave just these.
  StepAttributes attributes;
  RepeatedAttributes repeated;
  MSGPACK_DEFINE(part, attributes, repeated)
};

struct PartSum {
  std::vector<FieldSpec> forms;
  std::vector<std::vector<CutBox>> layouts;
  std::vector<std::vector<PartBoxes>> rosters;  // Which parts have a field, and where. None is empty.
  std::vector<FieldSum> fields;                 // By name, then level.
  std::vector<GivenAttributes> attributes;
  MSGPACK_DEFINE(forms, layouts, rosters, fields, attributes)

  std::optional<std::string> rest;  // The fields from this name on were left out, for want of room.
};

// A larger sum is neither stored nor read, since it takes up to 34 times as much while it is decoded.
constexpr uint64_t kMostStoredSumBytes = uint64_t{4} << 20;

// The fields of a wide step do not fit in memory together, so they are summed a range of names at a time.
struct NameRange {
  std::string from;  // The first range has the attributes too.
  std::optional<std::string> until;
  uint64_t most_bytes = UINT64_MAX;  // It ends early if they take more, but has at least one name.

  [[nodiscard]] bool has(std::string_view name) const { return name >= from && (!until || name < *until); }
};

uint64_t memory_of(const FieldSum& field);

// `tables` has each part's position in its pack. kCorrupt if statistics are impossible.
Result<PartSum> sum_parts(const std::map<uint32_t, PartTable>& tables, const NameRange& range = {});

Buffer encode_part_sum(const PartSum& sum);
// `parts` are the pack's headers, in its order. Every position and box in the result is safe to use with
// them. kCorrupt otherwise.
Result<PartSum> decode_part_sum(ByteSpan bytes, std::span<const RecordHeader* const> parts);

// Whether an untrusted box has cells, lies in the field, and is no larger than a block.
bool is_box_of(const FieldSpec& field, const Box& box);

}  // namespace tp
