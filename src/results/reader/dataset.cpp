#include "results/reader/dataset.hpp"

#include <fmt/format.h>

#include <cmath>
#include <iterator>
#include <sstream>

#include "common/format/axes.hpp"
#include "common/format/missing_value.hpp"
#include "results/reader/dataset_axes.hpp"
#include "results/reader/reference_date.hpp"
#include "results/reader/tiles.hpp"

namespace tp {
namespace {

constexpr uint64_t kSmallTileBytes = uint64_t{4} << 20;
constexpr uint64_t kLargeTileBytes = uint64_t{32} << 20;

std::vector<std::string> words_in(const Attributes& attributes, const char* name) {
  std::istringstream words(text_in(attributes, name));
  return {std::istream_iterator<std::string>(words), {}};
}

void take_with_grid(const StepSurvey& survey, const std::string& name, std::set<std::string>& names) {
  for (std::vector<std::string> due{name}; !due.empty();) {
    const auto found = survey.fields.find(due.back());
    due.pop_back();
    if (found == survey.fields.end() || !names.insert(found->first).second) continue;
    const FieldSpec& field = found->second.variable.field;
    for (const FieldAxis& axis : axes_of(field)) {
      if (axis.stretched) due.push_back(axis.name);
    }
    std::ranges::copy(grid_variables_in(field.attributes), std::back_inserter(due));
  }
}

// Those named, or else all, and the fields that describe their grids.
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
    take_with_grid(survey, name, names);
  }
  if (survey.attributes.contains(kWindowStepsAttribute)) names.insert(kTimeBounds);
  if (unknown.empty()) return names;
  return fail(Code::kNotFound, "simulation '{}' has no field '{}'", simulation, *unknown.begin());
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

// Reads a piece of each at a time.
Result<bool> have_same_values(const Step& one, const Step& other, const std::string& name) {
  const Result<const FieldResult*> a = one.field(name);
  const Result<const FieldResult*> b = other.field(name);
  if (!a || !b) return fail(a ? b.error() : a.error());
  const FieldSpec& field = one.spec(**a);
  if (field.domain() != other.spec(**b).domain()) return false;
  const Tiles tiles(field.domain(), tile_from(kOnes, {.field = field, .dtype = field.dtype}));
  for (uint64_t tile = 0; tile < tiles.size(); ++tile) {
    const Box box = tiles.box(tile);
    const FreshBuffer first(box.cells() * size_of(field.dtype));
    const FreshBuffer second(first.bytes.size());
    const Result<> read =
        one.read(**a, box, first.bytes).and_then([&] { return other.read(**b, box, second.bytes); });
    if (!read) return fail(read.error());
    if (!std::ranges::equal(first.bytes, second.bytes)) return false;
  }
  return true;
}

// Each run sends a static field anew. Gives the first whose values are not those of the run before, or null.
Result<const RunId*> first_run_to_change(const std::vector<DatasetStep>& steps, const Variable& variable) {
  std::optional<Step> known;
  for (size_t position = 0; position < steps.size(); ++position) {
    const DatasetStep& entry = steps[position];
    if (!variable.present[position] || (known && known->declaration().id == entry.run.id())) continue;
    const Result<Step> step = entry.run.listed_step(entry.number);
    if (!step) return fail(step.error());
    const Result<bool> is_same = known ? have_same_values(*known, *step, variable.field.name) : true;
    if (!is_same) return fail(is_same.error());
    if (!*is_same) return &entry.run.id();
    known = *step;
  }
  return nullptr;
}

// A static field of several runs keeps its steps, unless it is part of a grid and the same in all. CDO knows
// no grid that has steps.
Result<> find_only_step(const std::vector<DatasetStep>& steps, Variable& variable, bool describes_grid) {
  const FieldSpec& field = variable.field;
  if (!field.is_static || variable.first_step() == steps.size()) return {};
  if (steps.front().run.id() != steps.back().run.id()) {
    if (!holds_coordinates(field) && (!describes_grid || std::ranges::count(variable.present, false) > 0))
      return {};
    const Result<const RunId*> changer = first_run_to_change(steps, variable);
    if (!changer) return fail(changer.error());
    if (*changer != nullptr && holds_coordinates(field))
      return fail(change_of(**changer, std::nullopt, "coordinates", field.name));
    if (*changer != nullptr) return {};
  }
  variable.only_step = variable.first_step();
  return {};
}

// Decides on the variable's type, and on its axis of steps.
void lay_along_steps(Dataset& dataset, SurveyedField& surveyed, UniqueNames& names) {
  Variable& variable = surveyed.variable;
  const FieldSpec& field = variable.field;
  const bool is_wide = surveyed.is_wide;
  const bool has_no_mark = !variable.only_step && !field.fill_value && variable.kind != ArrayKind::kText;
  const bool lacks_steps = has_no_mark && std::ranges::count(surveyed.grids, nullptr) > 0;
  variable.dtype = (lacks_steps || (has_no_mark && variable.is_padded)) && is_integer(field.dtype) && !is_wide
                       ? with_components(Dtype::kFloat64, components_of(field.dtype))
                       : field.dtype;
  variable.step_axis = lacks_steps && is_wide ? names.take("step_" + field.name) : dataset.step_name;
  variable.reach.has_gaps |=
      variable.is_padded || (!variable.only_step && variable.step_axis == dataset.step_name &&
                             std::ranges::count(variable.present, false) > 0);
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

// A step that comes before its run says what its time counts is taken to mean the same as the later ones.
void set_time_scale(Dataset& dataset) {
  const DatasetStep* later = nullptr;
  const DatasetStep* changer = nullptr;
  for (size_t position = dataset.steps.size(); position-- > 0;) {
    const DatasetStep& step = dataset.steps[position];
    if (!step.label.time) continue;
    const TimeScale& own = step.time_scale;
    if (later == nullptr) {
      dataset.time_scale = own;
    } else if (own == TimeScale{} && step.run.id() == later->run.id()) {
      continue;
    } else if (calendar_named(own.calendar) != calendar_named(later->time_scale.calendar)) {
      dataset.time_scale.calendar.clear();
      changer = later;
    } else if (own != later->time_scale &&
               cf_units(own.as_field(), {}) != cf_units(later->time_scale.as_field(), {})) {
      changer = later;
    }
    later = &step;
  }
  for (const DatasetStep& step : dataset.steps)
    dataset.time_scale.reach.add(step.label.time.value_or(std::numeric_limits<double>::quiet_NaN()));
  if (changer == nullptr) return;
  dataset.time_scale.units.clear();
  dataset.remarks.push_back(
      fmt::format("`{}` has no units of its own, since step {} of {} changes `time_units` or `calendar`",
                  dataset.time_name, changer->number, to_string(changer->run.id())));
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
  std::vector<std::string> names = words_in(declared, "coordinates");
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

std::vector<std::string> grid_variables_in(const Attributes& attributes) {
  std::vector<std::string> names;
  for (const char* name : {"coordinates", "bounds", "cell_measures", "formula_terms", "grid_mapping"})
    std::ranges::move(words_in(attributes, name), std::back_inserter(names));
  return names;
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
  variable.valid.note_in(attributes, variable.error);
  // xarray gives unpacked values the type of these, so a whole one would truncate them.
  for (const char* name : {"scale_factor", "add_offset"}) {
    const auto found = attributes.find(name);
    if (found != attributes.end() && !found->second.integers.empty())
      found->second = {.reals = {static_cast<double>(found->second.integers[0])}};
  }
  const std::optional<double> missing = missing_value_of(field);
  if (missing && scalar_of(field.dtype) == Dtype::kFloat32)
    attributes["missing_value"] = {.reals = {*missing}};
  if (variable.masked) return attributes;
  if (field.fill_value)
    attributes["declared_fill_value"] = {.integers = {static_cast<int64_t>(*field.fill_value)}};
  if (missing) attributes["declared_missing_value"] = attributes.extract("missing_value").mapped();
  return attributes;
}

Dataset make_dataset_of_tracks(const Run& newest, std::vector<DatasetStep> steps, std::vector<Track> tracks) {
  Dataset dataset{.name = newest.id().name,
                  .steps = std::move(steps),
                  .tracks = std::move(tracks),
                  .attributes = newest.declaration().attributes};
  UniqueNames names;
  name_labels(dataset, names);
  set_time_scale(dataset);
  for (Track& track : dataset.tracks) track.name = names.take(track.name);
  return dataset;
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
  std::set<std::string> of_grids;
  for (const SurveyedField& surveyed : taken)
    std::ranges::move(grid_variables_in(surveyed.variable.field.attributes),
                      std::inserter(of_grids, of_grids.end()));
  for (SurveyedField& surveyed : taken) {
    const bool describes_grid = of_grids.contains(surveyed.variable.field.name);
    if (const Result<> found = find_only_step(dataset.steps, surveyed.variable, describes_grid); !found)
      return fail(found.error());
    lay_along_steps(dataset, surveyed, names);
    // Coordinates are known only once a step is published.
    if (!holds_coordinates(surveyed.variable.field) || surveyed.variable.only_step)
      dataset.variables.push_back(std::move(surveyed.variable));
  }
  remark_on_levels(dataset);
  set_coordinates(dataset.attributes, dataset.coordinates_in(dataset.attributes));
  return choose_tiles(dataset).map([&] { return std::move(dataset); });
}

}  // namespace tp
