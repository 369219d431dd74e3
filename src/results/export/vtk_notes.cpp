#include "results/export/vtk_notes.hpp"

#include <fmt/format.h>

#include "common/format/axes.hpp"

namespace tp {
namespace {

Result<Attribute> scalar_in(const Step& step, const FieldResult* result) {
  const FieldSpec& field = step.spec(*result);
  return with_scalar(field.dtype, [&]<class T>(T /*zero*/) {
    std::vector<T> numbers(components_of(field.dtype));
    return step.read(*result, field.domain(), std::as_writable_bytes(std::span(numbers))).map([&] {
      if constexpr (std::is_integral_v<T>) {
        if (!std::in_range<int64_t>(std::ranges::max(numbers)))
          return Attribute{.text = fmt::to_string(fmt::join(numbers, " "))};
        return Attribute{.integers = {numbers.begin(), numbers.end()}};
      } else {
        return Attribute{.reals = {numbers.begin(), numbers.end()}};
      }
    });
  });
}

}  // namespace

Result<Attributes> single_values(const Dataset& dataset, size_t position, const Step& step) {
  Attributes values;
  for (const Variable& variable : dataset.variables) {
    if (has_boxes(variable.kind) || !variable.present[position]) continue;
    const std::string& name = variable.field.name;
    Result<Attribute> value =
        variable.kind == ArrayKind::kText
            ? step.text(name).map([](const std::string& text) { return Attribute{.text = text}; })
            : step.field(name).and_then(std::bind_front(scalar_in, std::cref(step)));
    if (!value) return fail(value.error());
    values[name] = std::move(*value);
  }
  return values;
}

Attributes notes_on(const Step& step, const Attributes& values, std::span<const VtkArray> fields) {
  Attributes notes;
  std::vector<std::pair<std::string, Attribute>> displaced;
  const auto add = [&](const std::string& name, const Attribute& note) {
    if (!notes.emplace(xml_name(name), note).second) displaced.emplace_back(xml_name(name), note);
  };
  const auto add_those_of = [&](uint32_t id) {
    const FieldSpec& field = step.outline().spec(id);
    if (!field.units.empty()) add(field.name + ".units", {field.units});
    Attributes attributes = field.attributes;
    ErrorBound error;
    error.add(field, {.error = step.outline().entry(id).error});
    error.note_in(attributes);
    for (const auto& [name, attribute] : attributes) add(field.name + "." + name, attribute);
  };
  const StepLabel& label = step.manifest().label;
  add("step", {.integers = {step.number()}});
  if (label.cycle) add("cycle", {.integers = {*label.cycle}});
  if (label.time) add("time", {.reals = {*label.time}});
  for (const auto& [name, value] : values) add(name, value);
  for (const VtkArray& array : fields) {
    add_those_of(array.result().field);
    const FieldSpec& field = array.field();
    if (field.fill_value && !array.is_masked())
      add(field.name + ".declared_fill_value", {.integers = {static_cast<int64_t>(*field.fill_value)}});
  }
  const FieldSpec& grid = fields[0].field();
  for (size_t place = 0; place < 3; ++place) {
    const size_t axis = vtk_order(grid)[place];
    if (!grid.axis_names[axis].empty())
      add(fmt::format("AxisTitleFor{}", "ZYX"[place]), {grid.axis_names[axis]});
    if (!grid.stretched[axis]) continue;
    add_those_of(step.id_of(axis_name(grid, axis)).value());
  }
  for (const auto& [name, attribute] : step.declaration().attributes) add(name, attribute);
  for (auto& [name, note] : displaced) {
    while (!notes.emplace(name, note).second) name += '_';
  }
  return notes;
}

}  // namespace tp
