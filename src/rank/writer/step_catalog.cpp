#include "rank/writer/step_catalog.hpp"

#include "common/format/missing_value.hpp"
#include "common/format/narrowing.hpp"
#include "common/format/text.hpp"

namespace tp {
namespace {

const char* kind_text(ArrayKind kind) {
  constexpr std::array kNames{"an array", "a column of rows", "a scalar", "a text"};
  return kNames.at(static_cast<size_t>(kind));
}

Result<PlacedArray> place_text(const FieldSpec& field, const UserArray& array) {
  const std::string_view text(reinterpret_cast<const char*>(array.data), array.shape[0]);
  if (text.size() > kMaxTextBytes) {
    return fail(Code::kInvalid, "text '{}' has {} bytes, and the limit is {}", field.name, text.size(),
                kMaxTextBytes);
  }
  const Box box{.extent = {1, 1, text.size()}};
  return check_text(fmt::format("text '{}'", field.name), text, "\t\n\v\f\r\x1b").map([&] {
    return PlacedArray{box, c_order_view(array.data, field.dtype, box)};
  });
}

// For cells that were taken as `taken` describes them, before the step gave the mark.
Result<> check_late_mark(const FieldSpec& taken, const Attributes& mark) {
  FieldSpec marked = taken;
  marked.attributes = mark;
  if (Result<> exact = check_missing_value(marked); !exact) return exact;
  // The pool counts the cells again, but cannot undo rounding.
  if (!taken.narrowed || (!has_own_missing_value(taken) && !has_own_missing_value(marked))) return {};
  return fail(Code::kInvalid,
              "field '{}': its missing_value bears on how its cells are stored, so give it with the step's "
              "first put of the field",
              taken.name);
}

}  // namespace

Result<const FieldSpec*> StepCatalog::describe(UserPut& put, KnownFields& of_run) {
  if (put.level < 0 || put.level >= kMaxLevels) {
    return fail(Code::kInvalid, "the level of field {} is {}, but must be from 0 to {}",
                quoted_text(put.field.name), put.level, kMaxLevels - 1);
  }
  auto& [name, entry] = *fields_.try_emplace(put.field.name, Entry{put.kind}).first;
  if (fields_.size() > kMaxFieldsInAStep) {
    return fail(Code::kInvalid, "field {} is past the limit of {} fields in a step", quoted_text(name),
                kMaxFieldsInAStep);
  }
  Attributes attributes = std::exchange(put.field.attributes, {});
  if (entry.levels.empty()) {
    entry.mark = mark_among(attributes);
    if (entry.mark.empty()) entry.mark = earlier_.before(step_, name);
  }
  put.field.attributes = entry.mark;
  const Result<const FieldSpec*> field = enter(entry, put, of_run);
  if (!field) return fail(field.error());
  if (const Result<> added = add_attributes(name, std::move(attributes)); !added)
    return fail(Code::kInvalid, "field '{}': {}", name, added.error().message);
  const Attributes mark = attributes_.contains(name) ? mark_among(attributes_.at(name)) : Attributes();
  if (mark.empty() || mark == entry.mark) return *field;
  for (const auto& [level, taken] : entry.levels) {
    if (const Result<> harmless = check_late_mark(*taken, mark); !harmless) return fail(harmless.error());
  }
  return *field;
}

Result<StepPiece> StepCatalog::place(UserPut& put, KnownFields& of_run) {
  const Result<const FieldSpec*> field = describe(put, of_run);
  if (!field) return fail(field.error());
  const Result<PlacedArray> placed =
      put.kind == ArrayKind::kText ? place_text(**field, put.array) : place_array(**field, put.array);
  if (!placed) return fail(placed.error());
  if (!has_boxes(put.kind)) {
    const Digest value = digest_of({placed->values.data, placed->values.size_bytes()});
    if (std::exchange(fields_.at((*field)->name).value, value).value_or(value) != value)
      return fail(Code::kInvalid, "'{}' has been put into this step with another value", (*field)->name);
  }
  return StepPiece{*field, put.kind, static_cast<uint32_t>(put.level), placed->box, placed->values};
}

Result<const FieldSpec*> StepCatalog::enter(Entry& entry, UserPut& put, KnownFields& of_run) {
  if (entry.kind != put.kind) {
    return fail(Code::kInvalid, "'{}' is {} in this step, so it cannot be {} too", put.field.name,
                kind_text(entry.kind), kind_text(put.kind));
  }
  const auto known = entry.levels.find(put.level);
  if (known != entry.levels.end() && *known->second == put.field) return known->second.get();
  Result<FieldRef> checked = of_run.normalized(put.field, put.level);
  if (!checked) return fail(checked.error());
  const FieldSpec& field = **checked;
  if (known != entry.levels.end()) {
    if (serialize(*known->second) == serialize(field))
      return known->second.get();  // A fill value may be NaN.
    return fail(Code::kInvalid, "the arrays of field '{}' on level {} of a step must agree: {}", field.name,
                put.level, describe_difference(*known->second, field));
  }
  if (!entry.levels.empty()) {
    const uint32_t level = entry.levels.begin()->first;
    const FieldSpec& other = *entry.levels.begin()->second;
    if (other.dtype != field.dtype || other.rank() != field.rank()) {
      return fail(Code::kInvalid, "field '{}' is {} with {} axes on level {}, but {} with {} on level {}",
                  field.name, type_text(other.dtype), other.rank(), level, type_text(field.dtype),
                  field.rank(), put.level);
    }
  }
  if (put.level > 0 && is_integer(field.dtype) && !is_bool(field.dtype) && !field.fill_value) {
    return fail(Code::kInvalid,
                "field '{}': level {} may have holes, and integers have no NaN, so it needs a fill value",
                field.name, put.level);
  }
  return entry.levels.emplace(put.level, std::move(*checked)).first->second.get();
}

Result<uint64_t> StepCatalog::add_rows(std::string_view table, std::span<const UserPut> columns) {
  if (const Result<> named = check_name("a table's name", table); !named) return fail(named.error());
  if (columns.empty()) return fail(Code::kInvalid, "the rows of table '{}' have no columns", table);
  const int64_t rows = columns.front().array.shape[0];
  std::vector<std::string> names;
  for (const UserPut& column : columns) {
    const std::string& name = names.emplace_back(column.field.name.substr(table.size() + 1));
    if (name.empty() || name.find('/') != std::string::npos) {
      return fail(Code::kInvalid, "column {} of table '{}' needs a name without a slash", quoted_text(name),
                  table);
    }
    if (column.array.shape[0] != rows) {
      return fail(Code::kInvalid, "column {} of table '{}' has {} rows, but {} has {}", quoted_text(name),
                  table, column.array.shape[0], quoted_text(names.front()), rows);
    }
  }
  std::ranges::sort(names);
  if (const auto twin = std::ranges::adjacent_find(names); twin != names.end())
    return fail(Code::kInvalid, "column {} of table '{}' is given twice", quoted_text(*twin), table);
  Table& known = tables_.try_emplace(std::string(table), Table{names}).first->second;
  if (known.columns != names) {
    std::vector<std::string> earlier = known.columns;
    for (std::string& name : earlier) name = quoted_text(name);
    for (std::string& name : names) name = quoted_text(name);
    return fail(Code::kInvalid, "table '{}' has the columns {} in this step, but these rows have {}", table,
                fmt::join(earlier, ", "), fmt::join(names, ", "));
  }
  if (rows < 0 || std::cmp_greater(rows, kMaxRows - known.rows))
    return fail(Code::kInvalid, "table '{}' cannot take {} rows", table, rows);
  return std::exchange(known.rows, known.rows + rows);
}

StepAttributes StepCatalog::given_marks() const {
  StepAttributes marks;
  for (const auto& [owner, attributes] : attributes_) {
    if (Attributes mark = mark_among(attributes); !mark.empty()) marks[owner] = std::move(mark);
  }
  return marks;
}

Result<> StepCatalog::add_attributes(const std::string& owner, Attributes attributes) {
  if (attributes.empty()) return {};
  Attributes& known = attributes_[owner];
  if (known == attributes) return {};
  if (Result<> checked = check_attributes(attributes); !checked) return checked;
  for (const auto& [name, value] : attributes) {
    if (owner.empty() || !known.contains(name) || known.at(name) == value) continue;
    return fail(
        Code::kInvalid,
        "attribute '{}' holds for all its boxes and levels in a step, but is given as {:.200} and as {:.200}",
        name, to_string(known.at(name)), to_string(value));
  }
  attribute_bytes_ -= size_in_bytes(known);
  attributes.merge(known);
  known = std::move(attributes);
  attribute_bytes_ += size_in_bytes(known);
  if (attribute_bytes_ <= kMaxAttributeBytes) return {};
  return fail(Code::kInvalid,
              "the step's attributes have {} bytes in all, and the limit is {}: put large tables as arrays",
              attribute_bytes_, kMaxAttributeBytes);
}

}  // namespace tp
