#include "results/reader/dataset.hpp"

#include <fmt/format.h>

#include <cmath>
#include <iterator>
#include <sstream>

#include "common/format/axes.hpp"
#include "common/format/missing_value.hpp"
#include "results/reader/dataset_axes.hpp"

namespace tp {
namespace {

constexpr uint64_t kSmallTileBytes = uint64_t{4} << 20;
constexpr uint64_t kLargeTileBytes = uint64_t{32} << 20;

std::vector<std::string> named_coordinates(const Attributes& attributes) {
  std::istringstream words(text_in(attributes, "coordinates"));
  return {std::istream_iterator<std::string>(words), {}};
}

// Those named, or else all, and the fields that hold their coordinates.
Result<std::set<std::string>> names_to_take(const StepSurvey& survey, const std::string& simulation,
                                            const std::vector<std::string>& wanted) {
  std::set<std::string> names;
  std::set<std::string> unknown(wanted.begin(), wanted.end());
  for (const auto& [name, surveyed] : survey.fields) {
    const Variable& variable = surveyed.variable;
    const std::string group = variable.kind == ArrayKind::kRows ? table_of_column(name) : name;
    if (!wanted.empty() && std::ranges::count(wanted, name) + std::ranges::count(wanted, group) == 0)
      continue;
    unknown.erase(name);
    unknown.erase(group);
    names.insert(name);
    for (const FieldAxis& axis : axes_of(variable.field)) {
      if (axis.stretched) names.insert(axis.name);
    }
    for (const std::string& other : named_coordinates(variable.field.attributes)) names.insert(other);
  }
  if (survey.attributes.contains(kWindowStepsAttribute)) names.insert(kTimeBounds);
  if (unknown.empty()) return names;
  return fail(Code::kNotFound, "simulation '{}' has no field '{}'", simulation, *unknown.begin());
}

// Each run sends its own.
Result<> check_same_coordinates(const std::vector<DatasetStep>& steps, const SurveyedField& surveyed) {
  const Variable& variable = surveyed.variable;
  const std::string& name = variable.field.name;
  std::optional<std::vector<double>> known;
  const RunId* checked = nullptr;
  for (size_t position = 0; position < steps.size(); ++position) {
    const DatasetStep& entry = steps[position];
    const bool same_run = checked != nullptr && *checked == entry.run.id();
    if (!variable.present[position] || same_run) continue;
    checked = &entry.run.id();
    FieldSpec then = variable.field;
    then.shape[2] = surveyed.grids[position]->front().size;
    auto values = entry.run.listed_step(entry.number).and_then([&](const Step& step) {
      return step.coordinates(then, 2);
    });
    if (!values) return fail(values.error());
    if (known && *known != *values) return fail(change_of(*checked, std::nullopt, "coordinates", name));
    known = std::move(*values);
  }
  return {};
}

// Decides on the variable's type, and on its axis of steps.
Result<> lay_along_steps(Dataset& dataset, SurveyedField& surveyed, UniqueNames& names) {
  const std::vector<DatasetStep>& steps = dataset.steps;
  Variable& variable = surveyed.variable;
  const FieldSpec& field = variable.field;
  const bool is_wide = surveyed.is_wide;
  const size_t first = variable.first_step();
  const bool one_run = first < steps.size() && steps.front().run.id() == steps.back().run.id();
  const bool is_constant = one_run && field.is_static;
  if (first < steps.size() && variable.kind == ArrayKind::kBoxes && (holds_coordinates(field) || is_constant))
    variable.only_step = first;
  const bool has_no_mark = !variable.only_step && !field.fill_value && variable.kind != ArrayKind::kText;
  const bool lacks_steps = has_no_mark && std::ranges::count(surveyed.grids, nullptr) > 0;
  variable.dtype = (lacks_steps || (has_no_mark && variable.is_padded)) && is_integer(field.dtype) && !is_wide
                       ? with_components(Dtype::kFloat64, components_of(field.dtype))
                       : field.dtype;
  variable.step_axis = lacks_steps && is_wide ? names.take("step_" + field.name) : dataset.step_name;
  const auto has = [&](const char* attribute) { return field.attributes.contains(attribute); };
  variable.masked = !is_wide || has("scale_factor") || has("add_offset");
  if (!variable.masked && (field.fill_value || has("missing_value"))) {
    dataset.remarks.push_back(
        fmt::format("'{}' has integers that float64 cannot hold, so no cell of it is masked. Its attribute "
                    "`declared_fill_value` or `declared_missing_value` tells which cells have no value",
                    field.name));
  }
  if (!check_missing_value(field)) {
    dataset.remarks.push_back(
        fmt::format("'{}' has a missing_value that was stored only within the field's error bound, so it "
                    "does not mask the "
                    "cells that had it",
                    field.name));
  }
  if (is_wide && has_no_mark && variable.is_padded) {
    dataset.remarks.push_back(
        fmt::format("'{}' has integers that float64 cannot hold, so shorter steps are padded with 0, not "
                    "NaN. `{}` tells where they end",
                    field.name, fmt::join(variable.tracks, "`, `")));
  }
  return holds_coordinates(field) && !is_constant ? check_same_coordinates(steps, surveyed) : Result<>();
}

Point tile_from(Point tile, const Variable& variable) {
  const Point shape = variable.shape();
  const auto bytes = [&] { return Box::of({}, tile).cells() * size_of(variable.dtype); };
  for (size_t axis = kMaxAxes; axis-- > 0;) {
    while (bytes() < kSmallTileBytes && tile[axis] < shape[axis])
      tile[axis] = std::min(2 * tile[axis], shape[axis]);
  }
  for (uint64_t& side : tile) {
    while (bytes() > kLargeTileBytes && side > 1) side = (side + 1) / 2;
  }
  return tile;
}

// Each follows the largest block of the first step that has the field.
Result<> choose_tiles(Dataset& dataset) {
  static_assert(kMaxTextBytes <= kSmallTileBytes, "a text is one tile");
  std::map<size_t, std::vector<Variable*>> by_first_step;
  for (Variable& variable : dataset.variables) {
    variable.tile = tile_from(kOnes, variable);
    if (variable.tile != variable.shape() && variable.first_step() < dataset.steps.size())
      by_first_step[variable.first_step()].push_back(&variable);
  }
  for (const auto& [position, variables] : by_first_step) {
    const DatasetStep& entry = dataset.steps[position];
    const Result<Step> step = entry.run.listed_step(entry.number);
    if (!step) return fail(step.error());
    for (Variable* variable : variables) {
      const Result<const FieldResult*> result = step->field(variable->field.name);
      if (!result) return fail(result.error());
      Box largest = Box::of({}, kOnes);
      for (const StoredBlock& block : (*result)->blocks) {
        if (block.box.cells() > largest.cells()) largest = block.box;
      }
      variable->tile = tile_from(largest.lengths(), *variable);
    }
  }
  return {};
}

void name_labels(Dataset& dataset, UniqueNames& names) {
  const auto has_time = [](const DatasetStep& step) { return step.label.time.has_value(); };
  const auto has_cycle = [](const DatasetStep& step) { return step.label.cycle.has_value(); };
  const auto has_wide_cycle = [](const DatasetStep& step) {
    return is_past_float64(static_cast<double>(step.label.cycle.value_or(0)));
  };
  dataset.step_name = names.take("step");
  if (std::ranges::any_of(dataset.steps, has_time)) dataset.time_name = names.take("time");
  if (std::ranges::any_of(dataset.steps, has_wide_cycle) && !std::ranges::all_of(dataset.steps, has_cycle)) {
    dataset.remarks.emplace_back(
        "`cycle` is left out: some steps have none, and float64 cannot hold the others");
  } else if (std::ranges::any_of(dataset.steps, has_cycle)) {
    dataset.cycle_name = names.take("cycle");
  }
}

// A step whose run has not said what its time counts is taken to mean the same as the others.
void set_time_scale(Dataset& dataset) {
  const auto meaning = [](const TimeScale& scale) {
    return std::pair(cf_units(scale.as_field()), scale.calendar);
  };
  for (const DatasetStep& step : dataset.steps) {
    TimeScale& known = dataset.time_scale;
    if (!step.label.time || step.time_scale == TimeScale{} || step.time_scale == known) continue;
    if (known != TimeScale{} && meaning(known) != meaning(step.time_scale)) {
      dataset.remarks.push_back(
          fmt::format("`{}` has no units, since step {} of {} changes `time_units` or `calendar`",
                      dataset.time_name, step.number, to_string(step.run.id())));
      known = {};
      return;
    }
    known = step.time_scale;
  }
}

void remark_on_levels(Dataset& dataset) {
  std::vector<std::string_view> refined;
  for (const Variable& variable : dataset.variables) {
    if (variable.is_refined) refined.emplace_back(variable.field.name);
  }
  if (refined.empty()) return;
  dataset.remarks.push_back(
      fmt::format("Only the coarsest level is taken of '{}'. The reader and the export to VTK have all",
                  fmt::join(refined, "', '")));
}

}  // namespace

std::vector<size_t> Dataset::positions_of(const Variable& variable) const {
  std::vector<size_t> positions;
  for (size_t position = 0; position < steps.size(); ++position) {
    if (variable.step_axis == step_name || variable.present[position]) positions.push_back(position);
  }
  return positions;
}

std::vector<std::string> Dataset::coordinates_in(const Attributes& declared) const {
  std::vector<std::string> names = named_coordinates(declared);
  std::erase_if(names, [this](const std::string& word) {
    return word != step_name && word != time_name && word != cycle_name &&
           std::ranges::none_of(variables, [&](const Variable& each) { return each.field.name == word; }) &&
           std::ranges::none_of(axes, [&](const Axis& axis) { return axis.even && axis.name == word; });
  });
  return names;
}

bool Dataset::times_rise() const {
  const auto has_time = [](const DatasetStep& step) {
    return step.label.time && std::isfinite(*step.label.time);
  };
  const auto stalls = [](const DatasetStep& a, const DatasetStep& b) {
    return !(*a.label.time < *b.label.time);
  };
  return std::ranges::all_of(steps, has_time) && std::ranges::adjacent_find(steps, stalls) == steps.end();
}

Result<> check_decoded_alike(const Dataset& dataset) {
  for (const Variable& variable : dataset.variables) {
    if (variable.decoding_change) return fail(*variable.decoding_change);
  }
  return {};
}

void set_coordinates(Attributes& attributes, const std::vector<std::string>& names) {
  std::vector<std::string> distinct;
  std::ranges::copy_if(names, std::back_inserter(distinct),
                       [&](const std::string& name) { return std::ranges::count(distinct, name) == 0; });
  attributes.erase("coordinates");
  if (!distinct.empty()) attributes["coordinates"] = {.text = fmt::to_string(fmt::join(distinct, " "))};
}

Attributes cf_attributes(const Dataset& dataset, const Variable& variable) {
  const FieldSpec& field = variable.field;
  Attributes attributes = field.attributes;
  set_coordinates(attributes, dataset.coordinates_in(attributes));
  variable.error.note_in(attributes);
  const std::optional<double> missing = missing_value_of(field);
  if (missing && scalar_of(field.dtype) == Dtype::kFloat32)
    attributes["missing_value"] = {.reals = {*missing}};
  if (variable.masked) return attributes;
  if (field.fill_value)
    attributes["declared_fill_value"] = {.integers = {static_cast<int64_t>(*field.fill_value)}};
  if (missing) attributes["declared_missing_value"] = attributes.extract("missing_value").mapped();
  return attributes;
}

Result<Dataset> make_dataset(const std::vector<TimelinePart>& parts, const std::vector<std::string>& fields) {
  Result<StepSurvey> survey = survey_steps(parts);
  if (!survey) return fail(survey.error());
  const std::string& simulation = parts.front().run.id().name;
  const Result<std::set<std::string>> wanted = names_to_take(*survey, simulation, fields);
  if (!wanted) return fail(wanted.error());
  const bool has_bounds =
      survey->attributes.contains(kWindowStepsAttribute) && survey->fields.contains(kTimeBounds);
  Dataset dataset{
      .name = simulation, .steps = std::move(survey->steps), .attributes = std::move(survey->attributes)};

  UniqueNames names;
  std::vector<SurveyedField> taken;
  for (auto& [name, surveyed] : survey->fields) {
    if (!wanted->contains(name)) continue;
    if (!surveyed.change) {
      names.take(name);
      taken.push_back(std::move(surveyed));
    } else if (fields.empty() && parts.size() == 1) {
      dataset.left_out.push_back(fmt::format("'{}' is left out, since {}", name, surveyed.change->message));
    } else {
      return fail(*surveyed.change);
    }
  }
  name_labels(dataset, names);
  set_time_scale(dataset);
  dataset.time_scale.has_bounds = has_bounds;
  lay_out_axes(taken, dataset, names);
  for (SurveyedField& surveyed : taken) {
    if (const Result<> laid = lay_along_steps(dataset, surveyed, names); !laid) return fail(laid.error());
    // Coordinates are known only once a step is published.
    if (!holds_coordinates(surveyed.variable.field) || surveyed.variable.only_step)
      dataset.variables.push_back(std::move(surveyed.variable));
  }
  remark_on_levels(dataset);
  set_coordinates(dataset.attributes, dataset.coordinates_in(dataset.attributes));
  return choose_tiles(dataset).map([&] { return std::move(dataset); });
}

}  // namespace tp
