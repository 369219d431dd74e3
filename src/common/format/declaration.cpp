// Steps, slots and blocks of a normalized declaration.
#include "common/format/declaration.hpp"

#include "common/format/chunks.hpp"
#include "common/format/seats.hpp"
#include "common/format/text.hpp"

namespace tp {
namespace {

// All that version 2 of a declaration may have.
constexpr size_t kShortAttributeBytes = size_t{16} << 10;

// to - from, which always fits when to >= from.
uint64_t distance(int64_t from, int64_t to) {
  return static_cast<uint64_t>(to) - static_cast<uint64_t>(from);
}

Result<> check_due(const Declaration& declaration, StepIndex index, uint32_t field) {
  const auto stride = static_cast<uint64_t>(declaration.step_stride);
  if (index >= kMaxSteps || index > distance(declaration.first_step, INT64_MAX) / stride) {
    return fail(Code::kInvalid, "step index {} is past the last step that a run can have", index);
  }
  if (declaration.has_field(index, field)) return {};
  const FieldSpec& spec = declaration.fields[field];
  if (spec.is_static) {
    return fail(Code::kInvalid, "field '{}' is static: send it in step {} alone, not in step {}", spec.name,
                declaration.first_step, declaration.step_number(index));
  }
  return fail(Code::kInvalid,
              "field '{}' is not due in step {}: it is declared for one step in {}, from step {}", spec.name,
              declaration.step_number(index), spec.every, declaration.first_step);
}

Result<> check_box(const FieldSpec& field, uint32_t block, const Box& box) {
  const Point shape = field.domain().lengths();
  const Point first = box.first();
  const Point lengths = box.lengths();
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    if (first[axis] <= shape[axis] && lengths[axis] <= shape[axis] - first[axis]) continue;
    if (axis + field.rank() < kMaxAxes) {
      return fail(Code::kInvalid, "block {} has more dimensions than field '{}', which has {}", block,
                  field.name, field.rank());
    }
    return fail(Code::kInvalid, "block {} of field '{}' ({}) lies outside the domain, whose shape is {}",
                block, field.name, box_text(field, box), axes_text(field, shape));
  }
  if (is_block_sized(box, field.dtype)) return {};
  return fail(Code::kInvalid, "block {} of field '{}' has {} bytes, and the limit is {}: use more blocks",
              block, field.name, box.cells() * size_of(field.dtype), block_limit_text(field.dtype));
}

}  // namespace

void FieldSpec::msgpack_unpack(const msgpack::object& object) { unpack_members(object, members(*this)); }

void Declaration::msgpack_unpack(const msgpack::object& object) { unpack_members(object, members(*this)); }

Box FieldSpec::domain() const {
  Box all{.extent = shape};
  auto length = all.stack.extent.end() - outer.size();
  for (const FieldAxis& axis : outer) *length++ = axis.length;
  return all;
}

bool FieldSpec::needs_version_3() const {
  return !outer.empty() || is_bool(dtype) || is_complex(dtype) || narrowed || nodal != decltype(nodal){} ||
         tp::needs_version_3(attributes);
}

Result<StepIndex> Declaration::index_of(int64_t step) const {
  const auto stride = static_cast<uint64_t>(step_stride);
  if (step < first_step || distance(first_step, step) % stride != 0) {
    return fail(Code::kInvalid, "step {} is not declared: steps start at {} and have a stride of {}", step,
                first_step, step_stride);
  }
  const StepIndex index = distance(first_step, step) / stride;
  if (index >= kMaxSteps) {
    return fail(Code::kInvalid, "step {} is past the limit of {} steps in a run", step, kMaxSteps);
  }
  return index;
}

Result<uint32_t> Declaration::field_named(std::string_view name) const {
  const auto found = std::ranges::find(fields, name, &FieldSpec::name);
  if (found != fields.end()) return static_cast<uint32_t>(found - fields.begin());
  std::vector<std::string_view> names(fields.size());
  std::ranges::transform(fields, names.begin(), &FieldSpec::name);
  return fail(Code::kInvalid, "field {} is not declared: the fields are '{}'", quoted_text(name),
              fmt::join(names, "', '"));
}

Result<Slot> Declaration::slot_of(StepIndex index, uint32_t field, int64_t block) const {
  if (field >= fields.size()) {
    return fail(Code::kInvalid, "field number {} is not declared: there are {} fields", field, fields.size());
  }
  if (auto due = check_due(*this, index, field); !due) return fail(due.error());
  if (block < 0 || block >= fields[field].blocks) {
    return fail(Code::kInvalid, "block {} is not declared: field '{}' has blocks 0 to {}", block,
                fields[field].name, fields[field].blocks - 1);
  }
  auto slot = static_cast<Slot>(block);
  for (uint32_t earlier = 0; earlier < field; ++earlier) slot += fields[earlier].blocks;
  return slot;
}

int64_t Declaration::step_number(StepIndex index) const {
  return static_cast<int64_t>(static_cast<uint64_t>(first_step) + index * static_cast<uint64_t>(step_stride));
}

std::string Declaration::step_name(StepIndex index) const {
  return writers > 0 ? fmt::format("the step at index {}", index)
                     : fmt::format("step {}", step_number(index));
}

Slot Declaration::slot_count() const {
  Slot count = writers;
  for (const FieldSpec& field : fields) count += field.blocks;
  return count;
}

FieldBlock Declaration::block_at(Slot slot) const {
  for (uint32_t field = 0; field < fields.size(); ++field) {
    if (slot < fields[field].blocks) return {field, slot};
    slot -= fields[field].blocks;
  }
  broken_invariant("the slot is declared");
}

std::vector<Slot> Declaration::slots_in(StepIndex index) const {
  std::vector<Slot> slots;
  slots.reserve(blocks_in(index));
  for (Slot seat = 0; seat < writers; ++seat) slots.push_back(seat);
  Slot first = 0;
  for (uint32_t field = 0; field < fields.size(); first += fields[field++].blocks) {
    if (!has_field(index, field)) continue;
    for (uint32_t block = 0; block < fields[field].blocks; ++block) slots.push_back(first + block);
  }
  return slots;
}

size_t Declaration::blocks_in(StepIndex index) const {
  size_t blocks = writers;
  for (uint32_t field = 0; field < fields.size(); ++field) {
    if (has_field(index, field)) blocks += fields[field].blocks;
  }
  return blocks;
}

double Declaration::step_bytes() const {
  double bytes = 0;
  for (const FieldSpec& field : fields) {
    bytes += static_cast<double>(field.domain().cells() * size_of(field.dtype));
  }
  return bytes;
}

size_t Declaration::attribute_bytes() const {
  size_t bytes = size_in_bytes(attributes);
  for (const FieldSpec& field : fields) bytes += size_in_bytes(field.attributes);
  for (const Derivation& one : derived) bytes += size_in_bytes(one.field.attributes);
  return bytes;
}

Declaration Declaration::abridged() && {
  if (attribute_bytes() <= kShortAttributeBytes) return std::move(*this);
  std::string all = serialize(attributes);
  for (FieldSpec& field : fields) all += serialize(std::exchange(field.attributes, {}));
  for (Derivation& one : derived) all += serialize(std::exchange(one.field.attributes, {}));
  const Digest digest = digest_of(bytes_of(all));
  attributes = {
      {"digest of all attributes", {.text = fmt::format("{:016x}{:016x}", digest.high, digest.low)}}};
  return std::move(*this);
}

Result<> Declaration::check_block(StepIndex index, Slot slot, const Box& box) const {
  if (writers > 0) {
    if (index < kMaxSteps && seat_of(slot) < writers && slot / kMaxWriters < kMaxPartsOfASeat) return {};
    return fail(Code::kInvalid, "a run of {} writers has no slot {} in step index {}", writers, slot, index);
  }
  if (slot >= slot_count()) {
    return fail(Code::kInvalid, "block slot {} is not declared: a step has {} blocks", slot, slot_count());
  }
  const FieldBlock place = block_at(slot);
  if (auto due = check_due(*this, index, place.field); !due) return due;
  return check_box(fields[place.field], place.block, box);
}

uint16_t RunInfo::format_version() const {
  // A pool that ignored them would delete steps that must stay.
  if (!declaration.derived.empty() || !declaration.keep_if.empty()) return 6;
  if (declaration.id.uid.has_own_folder()) return 5;
  if (is_nested(declaration.id.uid)) return 4;
  if (declaration.writers > 0 || declaration.attribute_bytes() > kShortAttributeBytes ||
      needs_version_3(declaration.attributes) ||
      std::ranges::any_of(declaration.fields, &FieldSpec::needs_version_3))
    return 3;
  const auto is_plain = [](const FieldSpec& field) {
    return field.dtype <= Dtype::kFloat64 && !field.is_static && field.axis_names[2].empty() &&
           field.attributes.empty();
  };
  return std::ranges::all_of(declaration.fields, is_plain) ? 1 : 2;
}

}  // namespace tp
