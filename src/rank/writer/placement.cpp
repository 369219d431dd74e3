#include "rank/writer/placement.hpp"

#include <cmath>

#include "common/format/narrowing.hpp"
#include "common/format/nodal.hpp"
#include "common/format/text.hpp"

namespace tp {
namespace {

Result<> check_type(const FieldSpec& field, const UserArray& array) {
  if (std::cmp_not_equal(array.dimensions, field.rank())) {
    return fail(Code::kInvalid, "field '{}' has {} dimensions, but the block has {}{}", field.name,
                field.rank(), array.dimensions,
                values_in(array.dtype) > 1 ? ", as its start does, and components" : "");
  }
  if (array.data != nullptr && array.dtype != given_type(field)) {
    return fail(Code::kInvalid, "field '{}' is {}, but the block is {}", field.name,
                type_text(given_type(field)), type_text(array.dtype));
  }
  return {};
}

// The given entries, as the last of five.
template <class T>
std::array<T, kMaxAxes> on_five_axes(const std::array<int64_t, kMaxAxes>& given, int dimensions, T others) {
  std::array<T, kMaxAxes> all{};
  all.fill(others);
  std::copy_n(given.begin(), dimensions, all.end() - dimensions);
  return all;
}

// `block` is its number, if it has one.
Result<PlacedArray> place_numbered(const FieldSpec& field, const UserArray& array,
                                   std::optional<int64_t> block) {
  if (const Result<> typed = check_type(field, array); !typed) return fail(typed.error());
  for (int given = 0; given < array.dimensions; ++given) {
    if (array.start[given] >= 0 && array.shape[given] >= 0) continue;
    return fail(Code::kInvalid,
                "the box of field '{}' lies outside the domain: axis {} starts at {} and has {} cells",
                field.name, given, array.start[given], array.shape[given]);
  }
  const auto subject = [&] {
    return fmt::format("{} of field '{}'", block ? fmt::format("block {}", *block) : "a box", field.name);
  };
  const Point first = on_five_axes<uint64_t>(array.start, array.dimensions, 0);
  const Point lengths = on_five_axes<uint64_t>(array.shape, array.dimensions, 1);
  const Point shape = field.domain().lengths();
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    if (first[axis] + lengths[axis] <= shape[axis]) continue;
    return fail(Code::kInvalid, "{} (start {}, shape {}) lies outside the domain, whose shape is {}",
                subject(), axes_text(field, first), axes_text(field, lengths), axes_text(field, shape));
  }
  const Box box = Box::of(first, lengths);
  if (array.data == nullptr && box.cells() > 0) {
    return fail(Code::kInvalid, "{} has {} cells, but no values", subject(), box.cells());
  }

  ArrayView values = c_order_view(array.data, given_type(field), box);
  values.component_stride = array.component_stride;
  if (const auto strides = on_five_axes<int64_t>(array.strides, array.dimensions, 0);
      strides != decltype(strides){}) {
    values.stack_strides = {strides[0], strides[1]};
    values.strides = {strides[2], strides[3], strides[4]};
  } else if (!values.interleaved()) {
    const ArrayView one = c_order_view(array.data, with_values(values.dtype, 1), box);
    values.stack_strides = one.stack_strides;
    values.strides = one.strides;
  }
  return PlacedArray{stored_box(field, box), values};
}

}  // namespace

Result<PlacedArray> place_array(const FieldSpec& field, const UserArray& array) {
  return place_numbered(field, array, std::nullopt);
}

Result<> check_label(int64_t step, const StepLabel& label) {
  if (!label.time || std::isfinite(*label.time)) return {};
  return fail(Code::kInvalid, "the time of step {} is {}, but must be finite", step, *label.time);
}

Result<Placement> place(const Declaration& declaration, const UserBlock& block) {
  if (declaration.writers > 0) {
    return fail(Code::kInvalid,
                "{} was opened with `writers`, so it takes no blocks: begin a step, and put into that",
                to_string(declaration.id));
  }
  const auto field = declaration.field_named(block.field);
  if (!field) return fail(field.error());
  const auto index = declaration.index_of(block.step);
  if (!index) return fail(index.error());
  const auto slot = declaration.slot_of(*index, *field, block.block);
  if (!slot) return fail(slot.error());

  if (const Result<> checked = check_label(block.step, block.label); !checked) return fail(checked.error());
  const Result<PlacedArray> placed = place_numbered(declaration.fields[*field], block.array, block.block);
  if (!placed) return fail(placed.error());
  return declaration.check_block(*index, *slot, placed->box).map([&] {
    ArrayView values = placed->values;
    const Rim rim =
        rim_between(placed->box, {placed->box.start, values.extent}, declaration.fields[*field].dtype);
    values.extent = with_rim(placed->box, rim).extent;
    return Placement{.step = block.step,
                     .position = {*field, static_cast<uint32_t>(block.block)},
                     .key = {*index, *slot},
                     .box = placed->box,
                     .label = block.label,
                     .values = values,
                     .rim = rim};
  });
}

std::string describe(const Declaration& declaration, const Placement& placement) {
  if (declaration.writers > 0) {
    const Slot slot = placement.key.second;
    return fmt::format("{}step {} of writer {}",
                       is_ending(slot) ? "" : fmt::format("part {} of ", slot / kMaxWriters), placement.step,
                       seat_of(slot));
  }
  return fmt::format("step {}, field '{}', block {}", placement.step,
                     declaration.fields[placement.position.field].name, placement.position.block);
}

}  // namespace tp
