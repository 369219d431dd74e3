#include "common/format/whole_step.hpp"

#include <cmath>

namespace tp {
namespace {

bool is_possible_range(const FileRange& range) {
  return std::max(range.offset, range.size) < uint64_t{1} << 60;
}

bool is_possible_field(const WholeStep& step, const WholeField& field) {
  if (field.form >= step.forms.size() || field.kind > ArrayKind::kText) return false;
  const FieldSpec& form = step.forms[field.form];
  const bool fits_kind =
      field.kind == ArrayKind::kBoxes ? field.level < kMaxLevels : field.level == 0 && form.rank() == 1;
  return fits_kind && (field.kind != ArrayKind::kScalar || field.cells == 1) &&
         (field.kind != ArrayKind::kText || (form.dtype == Dtype::kUint8 && field.cells <= kMaxTextBytes)) &&
         field.cells <= kMaxFieldCells / components_of(form.dtype) && field.boxes <= kMaxArraysInAStep &&
         std::isfinite(field.error) && field.error >= 0 && is_possible_range(field.section) &&
         (field.units.empty() || check_name("units", field.units));
}

}  // namespace

FieldSpec WholeStep::spec_of(const WholeField& field) const {
  FieldSpec spec = forms[field.form];
  spec.name = field.name;
  spec.units = field.units;
  spec.blocks = field.boxes;
  spec.every = 1;
  spec.stretched = {};
  spec.holes |= field.level > 0;
  if (field.kind != ArrayKind::kBoxes) spec.shape[2] = field.cells;
  return spec;
}

bool WholeStep::has_static_fields() const { return std::ranges::any_of(forms, &FieldSpec::is_static); }

const WholeField* WholeStep::column_unlike(const WholeField& column) const {
  const std::string table = column.name.substr(0, column.name.rfind('/') + 1);
  const WholeField* unlike = nullptr;
  for (auto own = std::ranges::lower_bound(fields, table, {}, &WholeField::name);
       own != fields.end() && own->name.starts_with(table); ++own) {
    if (own->name == column.name) return nullptr;
    const bool is_of_table = own->kind == ArrayKind::kRows && own->name.rfind('/') + 1 == table.size();
    if (is_of_table && own->cells != column.cells && unlike == nullptr) unlike = &*own;
  }
  return unlike;
}

Result<> check_whole_step(const WholeStep& step) {
  for (FieldSpec form : step.forms) {
    form.name = "of a step";
    if (const Result<> sound = normalize_field(form); !sound)
      return fail(Error{Code::kCorrupt, sound.error().message});
  }
  const WholeField* before = nullptr;
  for (const WholeField& field : step.fields) {
    if (!check_name("a name", field.name)) return fail(Code::kCorrupt, "a field's name is impossible");
    if (!is_possible_field(step, field)) return fail(Code::kCorrupt, "field '{}' is impossible", field.name);
    if (before != nullptr && std::tie(before->name, before->level) >= std::tie(field.name, field.level))
      return fail(Code::kCorrupt, "its fields are out of order");
    before = &field;
  }
  return is_possible_range(step.endings) ? Result<>() : fail(Code::kCorrupt, "its index is impossible");
}

}  // namespace tp
