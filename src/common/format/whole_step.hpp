// What the manifest of a whole step has in place of a declaration and of FieldResults: a line for each field
// and level, which points to its section of the step's index file (common/format/step_index.hpp).
#pragma once

#include "common/format/pack.hpp"
#include "common/format/part.hpp"

namespace tp {

inline const char* name_of(ArrayKind kind) {
  return std::array{"boxes", "rows", "scalar", "text"}.at(static_cast<size_t>(kind));
}

struct WholeField {
  std::string name;
  std::string units;
  ArrayKind kind = ArrayKind::kBoxes;
  uint32_t level = 0;
  uint32_t form = 0;  // Position in WholeStep::forms.
  uint32_t boxes = 0;
  uint64_t cells = 0;  // In those. It is the length of a column, and of a text in bytes.
  uint64_t stored_bytes = 0;
  double error = 0;  // As FieldResult has it.
  FileRange section;
  std::optional<double> mark;  // From an earlier release: a `missing_value` whose twin readers replace.

  static auto members(auto& f) {
    return std::tie(f.name, f.units, f.kind, f.level, f.form, f.boxes, f.cells, f.stored_bytes, f.error,
                    f.section, f.mark);
  }
  void msgpack_pack(auto& packer) const { pack_members(packer, members(*this), mark ? 0 : 1); }
  void msgpack_unpack(const msgpack::object& object) { unpack_members(object, members(*this)); }
};

struct WholeStep {
  int64_t number = 0;
  uint32_t index_file = 0;  // Position in Manifest::files.
  FileRange endings;        // The section with the digest of each seat's ending.
  std::vector<FieldSpec> forms;
  std::vector<WholeField> fields;  // By name, then level. Each pair once.
  MSGPACK_DEFINE(number, index_file, endings, forms, fields)

  // As readers and analyses see it, but for attributes. A refined level may have holes. A column, a scalar
  // or a text has one axis, which may be empty.
  [[nodiscard]] FieldSpec spec_of(const WholeField& field) const;
  [[nodiscard]] bool has_static_fields() const;
  // A column of the same table as another step's, with another length. None if this step has that column too.
  [[nodiscard]] const WholeField* column_unlike(const WholeField& column) const;
};

// kCorrupt unless every name, form and position of an untrusted one is safe to use.
Result<> check_whole_step(const WholeStep& step);

}  // namespace tp
