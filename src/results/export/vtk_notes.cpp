#include "results/export/vtk_notes.hpp"

#include <fmt/format.h>

#include "common/format/axes.hpp"

namespace tp {
namespace {

Result<Attribute> scalar_in(const Step& step, const VtkArray& scalar) {
  const FieldSpec& field = scalar.field();
  return with_scalar(field.dtype, [&]<class T>(T /*zero*/) {
    std::vector<T> numbers(components_of(field.dtype));
    return step.read(scalar.result(), field.domain(), std::as_writable_bytes(std::span(numbers))).map([&] {
      if (scalar.is_masked()) {
        mask_complex_values(field, std::as_writable_bytes(std::span(numbers)));
        Attribute masked{.reals = {numbers.begin(), numbers.end()}};
        for (const double mark : marks_of_numbers(field))
          std::ranges::replace(masked.reals, mark, std::numeric_limits<double>::quiet_NaN());
        return masked;
      }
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

// A field's units, attributes and error bound. That holds for all its levels.
Result<> add_description(const Step& step, const VtkArray& array, Notes& notes) {
  const FieldSpec& field = array.field();
  return step.load(step.outline().ids_of(field.name)).map([&](const std::vector<const FieldResult*>& levels) {
    ErrorBound error;
    for (const FieldResult* level : levels) error.add(step.spec(*level), *level);
    for (const FieldResult* level : levels) {
      if (error.is_mixed()) error.add_as_absolute(step.spec(*level), *level);
    }
    Attributes attributes = field.attributes;
    error.note_in(attributes);
    if (!field.units.empty()) attributes["units"] = {.text = field.units};
    for (const auto& [name, attribute] : attributes) notes.emplace_back(field.name + "." + name, attribute);
    if (field.fill_value && !array.is_masked())
      notes.emplace_back(field.name + ".declared_fill_value",
                         Attribute{.integers = {static_cast<int64_t>(*field.fill_value)}});
  });
}

Result<> add_axes(const Step& step, std::span<const VtkArray> fields, Notes& notes) {
  if (fields.empty()) return {};
  const FieldSpec& grid = fields[0].field();
  for (size_t place = 0; place < 3; ++place) {
    const std::string& title = grid.axis_names[vtk_order(grid)[place]];
    if (!title.empty())
      notes.emplace_back(fmt::format("AxisTitleFor{}", "ZYX"[place]), Attribute{.text = title});
  }
  std::set<std::string> holders;
  for (const VtkArray& array : fields) {
    const std::vector<FieldAxis> axes = axes_of(array.field());
    for (const FieldAxis& axis : axes) {
      if (axis.stretched) holders.insert(axis.name);
    }
    for (const FieldAxis& axis : std::span(axes).first(array.field().outer.size())) {
      FieldSpec line;
      set_axes(line, {&axis, 1});
      const Result<std::vector<double>> places = step.coordinates(line, 2);
      if (!places) return fail(places.error());
      notes.emplace_back(array.field().name + "." + axis.name, Attribute{.reals = *places});
    }
  }
  for (const std::string& name : holders) {
    const Result<> added = step.field(name).and_then([&](const FieldResult* holder) {
      return add_description(step, {step, *holder, true}, notes);
    });
    if (!added) return added;
  }
  return {};
}

}  // namespace

Result<Notes> single_values(const Dataset& dataset, size_t position, const Step& step) {
  Notes values;
  Notes descriptions;
  for (const Variable& variable : dataset.variables) {
    if (has_boxes(variable.kind) || !variable.present[position]) continue;
    const std::string& name = variable.field.name;
    const Result<const FieldResult*> result = step.field(name);
    if (!result) return fail(result.error());
    const VtkArray single(step, **result, !variable.has_wide_level);
    Result<Attribute> value =
        variable.kind == ArrayKind::kText
            ? step.text(name).map([](const std::string& text) { return Attribute{.text = text}; })
            : scalar_in(step, single);
    if (!value) return fail(value.error());
    values.emplace_back(name, std::move(*value));
    if (const Result<> added = add_description(step, single, descriptions); !added)
      return fail(added.error());
  }
  std::ranges::move(descriptions, std::back_inserter(values));
  return values;
}

Result<Attributes> notes_on(const Step& step, const Notes& values, std::span<const VtkArray> fields) {
  const StepLabel& label = step.manifest().label;
  Notes all{{"step", {.integers = {step.number()}}}};
  if (label.cycle) all.emplace_back("cycle", Attribute{.integers = {*label.cycle}});
  if (label.time) all.emplace_back("time", Attribute{.reals = {*label.time}});
  all.insert(all.end(), values.begin(), values.end());
  for (const VtkArray& array : fields) {
    if (const Result<> added = add_description(step, array, all); !added) return fail(added.error());
  }
  if (const Result<> added = add_axes(step, fields, all); !added) return fail(added.error());
  std::ranges::copy(step.declaration().attributes, std::back_inserter(all));
  Attributes notes;
  Notes displaced;
  for (const auto& [name, note] : all) {
    if (!notes.emplace(xml_name(name), note).second) displaced.emplace_back(xml_name(name), note);
  }
  for (auto& [name, note] : displaced) {
    while (!notes.emplace(name, note).second) name += '_';
  }
  return notes;
}

}  // namespace tp
