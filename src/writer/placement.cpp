#include "writer/placement.hpp"

#include <cmath>

#include "format/text.hpp"

namespace tp {
namespace {

Result<> check_type(const FieldSpec& field, const UserBlock& block) {
  if (block.dimensions != field.dimensions) {
    return fail(Code::kInvalid, "field '{}' has {} dimensions, but the block has {}{}", field.name,
                field.dimensions, block.dimensions,
                components_of(block.dtype) > 1 ? ", as its start does, and components" : "");
  }
  if (block.data != nullptr && block.dtype != field.dtype) {
    return fail(Code::kInvalid, "field '{}' is {}, but the block is {}", field.name, type_text(field.dtype),
                type_text(block.dtype));
  }
  if (block.label.time && !std::isfinite(*block.label.time)) {
    return fail(Code::kInvalid, "the time of step {} is {}, but must be finite", block.step,
                *block.label.time);
  }
  return {};
}

// Gives the block three axes.
Result<> set_geometry(const UserBlock& block, Placement& placement) {
  placement.box.extent = {1, 1, 1};
  for (int given = 0; given < block.dimensions; ++given) {
    if (block.start[given] < 0 || block.shape[given] < 0) {
      return fail(Code::kInvalid,
                  "the box of field '{}' lies outside the domain: axis {} starts at {} and has {} cells",
                  block.field, given, block.start[given], block.shape[given]);
    }
    const size_t axis = 3 - block.dimensions + given;
    placement.box.start[axis] = block.start[given];
    placement.box.extent[axis] = block.shape[given];
    placement.values.strides[axis] = block.strides[given];
  }
  placement.values.extent = placement.box.extent;
  placement.values.component_stride = block.component_stride;
  if (placement.values.strides == Strides{}) {
    placement.values.strides = c_order_strides(
        placement.box.extent, placement.values.interleaved() ? block.dtype : scalar_of(block.dtype));
  }
  return {};
}

}  // namespace

Result<Placement> place(const Declaration& declaration, const UserBlock& block) {
  const auto field = declaration.field_named(block.field);
  if (!field) return fail(field.error());
  const auto index = declaration.index_of(block.step);
  if (!index) return fail(index.error());
  const auto slot = declaration.slot_of(*index, *field, block.block);
  if (!slot) return fail(slot.error());

  Placement placement{.step = block.step,
                      .position = {*field, static_cast<uint32_t>(block.block)},
                      .key = {*index, *slot},
                      .label = block.label,
                      .values = {block.data, block.dtype}};
  const Result<> checked =
      check_type(declaration.fields[*field], block)
          .and_then([&] { return set_geometry(block, placement); })
          .and_then([&] { return declaration.check_block(*index, *slot, placement.box); });
  if (!checked) return fail(checked.error());
  if (block.data == nullptr && placement.box.cells() > 0) {
    return fail(Code::kInvalid, "{} has {} cells, but no values", describe(declaration, placement),
                placement.box.cells());
  }
  return placement;
}

std::string describe(const Declaration& declaration, const Placement& placement) {
  return fmt::format("step {}, field '{}', block {}", placement.step,
                     declaration.fields[placement.position.field].name, placement.position.block);
}

}  // namespace tp
