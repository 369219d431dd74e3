#include "results/reader/survey.hpp"

#include <bit>
#include <mutex>

#include "common/base/parallel.hpp"
#include "common/format/axes.hpp"
#include "common/format/missing_value.hpp"

namespace tp {
namespace {

uint64_t fill_bits(const FieldSpec& field) {
  return std::bit_cast<uint64_t>(
      as_cell(field, field.fill_value.value_or(std::numeric_limits<double>::quiet_NaN())));
}

// 1 and 1.0 are alike, and so are no scale and a scale of 1.
std::string decoding_of(const FieldSpec& field, const std::string& name) {
  const auto found = field.attributes.find(name);
  if (found == field.attributes.end()) return name == "scale_factor" ? "1" : name == "add_offset" ? "0" : "";
  const Attribute& attribute = found->second;
  return attribute.reals.size() == 1 ? fmt::format("{}", attribute.reals[0] + 0.0) : to_string(attribute);
}

StepGrid grid_of(const FieldSpec& field) {
  StepGrid grid;
  for (const FieldAxis& axis : axes_of(field)) grid.push_back({axis.length, axis.origin, axis.spacing});
  return grid;
}

// What keeps two descriptions of a field from being one array, or null.
const char* mismatch(const FieldSpec& a, const FieldSpec& b, bool may_move) {
  if (a.rank() != b.rank()) return may_move ? "number of axes" : "shape";
  if (!may_move && a.domain() != b.domain()) return "shape";
  if (a.dtype != b.dtype) return "type";
  const auto differ_in = [one = axes_of(a), other = axes_of(b)](auto FieldAxis::*member) {
    return !std::ranges::equal(one, other, {}, member, member);
  };
  if (differ_in(&FieldAxis::name)) return "axes";
  if (a.is_static != b.is_static) return "static flag";
  if (differ_in(&FieldAxis::stretched)) return "coordinates";
  if (!may_move && grid_of(a) != grid_of(b)) return "origin or spacing";
  if (fill_bits(a) != fill_bits(b)) return "fill value";
  return a.units != b.units ? "units" : nullptr;
}

const char* decoding_mismatch(const FieldSpec& a, const FieldSpec& b) {
  for (const char* name : {"scale_factor", "add_offset", "missing_value", "calendar"}) {
    if (decoding_of(a, name) != decoding_of(b, name)) return name;
  }
  return nullptr;
}

// Coordinates are known as such only in the whole steps that have a field along them.
void share_role(const FieldSpec& known, FieldSpec& other) {
  if (!holds_coordinates(known) || !other.axis_names[2].empty()) return;
  other.axis_names = known.axis_names;
  other.stretched = known.stretched;
}

uint64_t most_cells_of_a_level(const Step& step, const std::string& field) {
  uint64_t most = 0;
  for (const uint32_t id : step.outline().ids_of(field)) {
    const StepFields::Entry& entry = step.outline().entry(id);
    if (entry.manifest->whole) most = std::max(most, entry.manifest->whole->fields[entry.position].cells);
  }
  return most;
}

struct OpenedStep {
  std::optional<Step> step;
  std::set<uint32_t> wide;            // The ids of the levels with an integer that float64 may not hold.
  std::map<uint32_t, Reach> reaches;  // By id, of those whose units may name a date.
};

Result<OpenedStep> open_step(const DatasetStep& entry) {
  const Result<Step> step = entry.run.listed_step(entry.number).and_then(&Step::with_attributes);
  if (!step) return fail(step.error());
  OpenedStep opened{*step};
  for (const FieldSpec& field : step->declaration().fields) {
    const bool may_be_wide = is_integer(field.dtype) && size_of(scalar_of(field.dtype)) >= 8;
    if (!may_be_wide && !may_name_a_date(field)) continue;
    const auto levels = step->load(step->outline().ids_of(field.name));
    if (!levels) return fail(levels.error());
    for (const FieldResult* level : *levels) {
      const Stats& stats = level->stats;
      if (may_name_a_date(field)) opened.reaches[level->field] = reach_of(step->spec(*level), stats);
      if (may_be_wide && stats.count > 0 && (is_past_float64(stats.min) || is_past_float64(stats.max)))
        opened.wide.insert(level->field);
    }
  }
  return opened;
}

// This takes each step's statistics, which the manifests of whole steps lack, so it is done only where
// needed.
Result<> settle_mixed_bounds(StepSurvey& survey) {
  std::vector<Variable*> mixed;
  for (auto& [name, field] : survey.fields) {
    if (field.variable.error.is_mixed()) mixed.push_back(&field.variable);
  }
  if (mixed.empty()) return {};
  std::mutex mutex;
  return for_each_in_parallel(survey.steps.size(), kStepsAtOnce, [&](size_t position) -> Result<> {
    const Result<Step> step = survey.steps[position].run.listed_step(survey.steps[position].number);
    if (!step) return fail(step.error());
    for (Variable* variable : mixed) {
      if (!variable->present[position]) continue;
      const Result<const FieldResult*> result = step->field(variable->field.name);
      if (!result) return fail(result.error());
      const std::lock_guard lock(mutex);
      variable->error.add_as_absolute(step->spec(**result), **result);
    }
    return {};
  });
}

class Surveyor {
 public:
  explicit Surveyor(const std::vector<TimelinePart>& parts) {
    for (const TimelinePart& part : parts) {
      may_move_ |= part.run.declaration().writers > 0;
      for (const int64_t number : part.steps) survey_.steps.push_back({part.run, number});
    }
  }

  // The parts come in their order.
  Result<> add(const TimelinePart& part) {
    survey_.attributes = part.run.declaration().attributes;
    for (const FieldSpec& field : part.run.declaration().fields)
      describe(field, ArrayKind::kBoxes, part.run.id(), std::nullopt);
    // One look at the last step tells which of the others change attributes. Its error comes in its turn.
    if (part.run.declaration().writers > 0 && part.steps.size() > 1)
      std::ignore = part.run.listed_step(part.steps.back()).and_then(&Step::with_attributes);
    for (const size_t end = next_ + part.steps.size(); next_ < end;) {
      std::vector<OpenedStep> batch(std::min(kStepsAtOnce, end - next_));
      const Result<> read = for_each_in_parallel(batch.size(), kStepsAtOnce, [&](size_t item) {
        return open_step(survey_.steps[next_ + item]).map([&](OpenedStep step) {
          batch[item] = std::move(step);
        });
      });
      if (!read) return read;
      for (const OpenedStep& opened : batch) add_step(opened, next_++);
      survey_.attributes = batch.back().step->declaration().attributes;
    }
    return {};
  }

  StepSurvey finish() {
    for (auto& [name, field] : survey_.fields) {
      for (const StepGrid* grid : field.grids) field.variable.present.push_back(grid != nullptr);
    }
    return std::move(survey_);
  }

 private:
  SurveyedField& describe(FieldSpec field, ArrayKind kind, const RunId& run, std::optional<int64_t> step) {
    const auto [place, is_new] = survey_.fields.try_emplace(field.name);
    SurveyedField& known = place->second;
    Variable& variable = known.variable;
    if (is_new) {
      known = {.variable = {.field = field, .kind = kind}, .level = kMaxLevels};
      known.grids.resize(survey_.steps.size());
    }
    if (variable.field == field && variable.kind == kind) return known;
    if (step) {
      share_role(variable.field, field);
      share_role(field, variable.field);
    }
    const char* what = variable.kind != kind ? "kind" : mismatch(variable.field, field, may_move_);
    if (what != nullptr && !known.change) known.change = change_of(run, step, what, field.name);
    what = decoding_mismatch(variable.field, field);
    if (what != nullptr && !variable.decoding_change && std::ranges::any_of(known.grids, std::identity()))
      variable.decoding_change = change_of(run, step, what, field.name);
    variable.field = std::move(field);
    return known;
  }

  void add_step(const OpenedStep& opened, size_t position) {
    const Step& step = *opened.step;
    const Declaration& declaration = step.declaration();
    DatasetStep& listed = survey_.steps[position];
    listed.label = step.manifest().label;
    listed.time_scale = time_scale_of(declaration.attributes);
    for (uint32_t id = 0; id < declaration.fields.size(); ++id) {
      const StepFields::Entry& entry = step.outline().entry(id);
      if (entry.manifest == nullptr || declaration.fields[id].unstored) continue;
      const FieldSpec& field = declaration.fields[id];
      SurveyedField& known = declaration.writers > 0
                                 ? describe(field, entry.kind, declaration.id, listed.number)
                                 : survey_.fields.at(field.name);
      if (entry.level < known.level) std::ranges::fill(known.grids, nullptr);
      known.level = std::min(known.level, entry.level);
      if (entry.level == known.level) known.grids[position] = &*survey_.grids.insert(grid_of(field)).first;
      known.variable.is_refined |= entry.level > 0 || step.outline().ids_of(field.name).size() > 1;
      known.variable.error.add(field, {.error = entry.error});
      known.variable.level_cells =
          std::max(known.variable.level_cells, most_cells_of_a_level(step, field.name));
      known.variable.valid.add(field);
      if (opened.reaches.contains(id)) known.variable.reach.add(opened.reaches.at(id));
      known.is_wide |= opened.wide.contains(id);
      for (const uint32_t level : step.outline().ids_of(field.name))
        known.variable.has_wide_level |= opened.wide.contains(level);
    }
  }

  StepSurvey survey_;
  size_t next_ = 0;
  bool may_move_ = false;  // Whether steps may differ in a field's shape, origin and spacing.
};

}  // namespace

Error change_of(const RunId& run, std::optional<int64_t> step, std::string_view what,
                const std::string& field) {
  const std::string who = step ? fmt::format("step {} of {}", *step, to_string(run)) : to_string(run);
  return {Code::kInvalid,
          fmt::format("{} changes the {} of '{}': take {}, or other fields", who, what, field,
                      step ? "the steps before it apart from the rest" : "the runs one at a time")};
}

Result<StepSurvey> survey_steps(const std::vector<TimelinePart>& parts) {
  Surveyor surveyor(parts);
  for (const TimelinePart& part : parts) {
    if (const Result<> added = surveyor.add(part); !added) return fail(added.error());
  }
  StepSurvey survey = surveyor.finish();
  return settle_mixed_bounds(survey).map([&] { return std::move(survey); });
}

}  // namespace tp
