#include "operator/dashboard/results_api.hpp"

#include <algorithm>
#include <charconv>

#include "common/format/nodal.hpp"
#include "common/usage/measure.hpp"
#include "results/reader/describe.hpp"
#include "results/reader/summaries.hpp"
#include "results/reader/value_text.hpp"

namespace tp::dashboard {
namespace {

std::string value_of(const Query& query, const std::string& name) {
  const auto found = query.find(name);
  return found == query.end() ? "" : found->second;
}

template <class T>
std::optional<T> number_in(const std::string& text) {
  T number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(number) : std::nullopt;
}

Result<Run> find_run(const Reader& reader, const Query& query) {
  const RunId id{value_of(query, "name"), value_of(query, "run")};
  const Result<> named = check_name("name", id.name).and_then([&] { return check_name("run", id.run); });
  Result<Run> run = named.and_then([&] { return reader.run(id.name, id.run); });
  if (run && query.contains("uid") && value_of(query, "uid") != uid_text(run->id()))
    return fail(Code::kNotFound, "{} has been removed, and another run has its name", to_string(id));
  return run;
}

// By index, because a step's number may be too large for JavaScript.
Result<Step> find_step(const Reader& reader, const Query& query) {
  const StepIndex index = number_in<StepIndex>(value_of(query, "index")).value_or(kMaxSteps);
  if (index >= kMaxSteps) return fail(Code::kInvalid, "index must be a step's position, from 0");
  return find_run(reader, query).and_then([&](const Run& run) {
    return run.numbering().find_number(index).and_then([&](const std::optional<int64_t>& number) {
      return number ? run.step(*number).or_else(
                          [&](const Error& /*gone*/) { return step_or_summary(run, *number); })
                    : fail(Code::kNotFound, "the step is not published");
    });
  });
}

// A whole step may have thousands of fields, so only this one's results are read.
Result<Json> outline_with(const Step& step, const std::string& name) {
  Json json = describe_outline(step);
  const auto levels = step.load(step.outline().ids_of(name));
  if (!levels) return fail(levels.error());
  for (size_t depth = 0; depth < levels->size(); ++depth) {
    const FieldResult& level = *(*levels)[depth];
    Json& entry = depth == 0 ? json["fields"][name] : json["fields"][name]["finer"][depth - 1];
    entry.update(describe(step.spec(level), level));
    if (has_boxes(step.outline().entry(level.field).kind)) continue;
    const Result<std::string> value = value_text(step, level);
    if (!value) return fail(value.error());
    entry["value"] = *value;
  }
  return json;
}

// The runs that the pool has made from this one, such as its windows. They have its run's name.
Json series_of(const Reader& reader, const RunId& source) {
  Json series = Json::array();
  for (const std::string& name : list_names(reader.store(), "").value_or(std::vector<std::string>())) {
    if (!name.starts_with(source.name + '.') || !is_name_of_windows(name)) continue;
    if (const Result<Run> run = reader.run(name, source.run))
      series.push_back({{"name", name}, {"run", source.run}, {"uid", uid_text(run->id())}});
  }
  return series;
}

// A step that is lost counts, and then tells of its loss.
std::vector<std::array<size_t, 2>> kept_ranges(const std::vector<StepState>& steps) {
  std::vector<std::array<size_t, 2>> ranges;
  for (size_t step = 0; step < steps.size(); ++step) {
    if (steps[step] == StepState::kDeleted) continue;
    if (ranges.empty() || ranges.back()[1] + 1 < step) ranges.push_back({step, step});
    ranges.back()[1] = step;
  }
  return ranges;
}

}  // namespace

std::string uid_text(const RunId& run) { return std::to_string(static_cast<uint64_t>(run.uid)); }

Result<std::string> run_json(const Reader& reader, const Query& query) {
  const Result<Run> run = find_run(reader, query);
  if (!run) return fail(run.error());
  return list_steps(run->store(), run->info()).map([&](std::vector<StepState>&& present) {
    const size_t deleted = std::ranges::count(present, StepState::kDeleted);
    // A dropped step is shown by its summary. If those are damaged, the others are shown all the same.
    std::ignore = read_summaries(run->store(), run->id(), {0, present.size()}, SummaryParts::kDates,
                                 [&](const StoredSummary& summary) {
                                   present[summary.step] = StepState::kThere;
                                   return Result<>();
                                 });
    Json json = describe(run->info());
    json["published"] = present.size();
    json["deleted"] = deleted;
    json["kept"] = kept_ranges(present);
    json["series"] = series_of(reader, run->id());
    return json_text(json);
  });
}

Result<std::string> step_json(const Reader& reader, const Query& query) {
  const Result<Step> step = find_step(reader, query);
  if (!step) return fail(step.error());
  const Result<Json> described =
      step->manifest().whole ? outline_with(*step, value_of(query, "field")) : describe(*step);
  return described.map([&](Json json) {
    const std::string name = value_of(query, "field");
    for (const FieldSpec& field : step->declaration().fields) {
      if (field.name == name && json["fields"].contains(name))
        json["fields"][name]["takes_analyses"] = takes_analyses(field);
    }
    json["step"] = std::to_string(step->number());
    return json_text(json);
  });
}

Result<std::string> picture_png(const Reader& reader, const Query& query) {
  const std::string file = value_of(query, "file");
  if (!file.ends_with(".png")) return fail(Code::kInvalid, "file must name a PNG picture");
  const Result<Step> step = find_step(reader, query);
  if (!step) return fail(step.error());
  return step->field(value_of(query, "field"), number_in<uint32_t>(value_of(query, "level")))
      .and_then([&](const FieldResult* field) { return step->attachment(*field, file); })
      .map([](const Buffer& bytes) {
        return std::string(reinterpret_cast<const char*>(bytes.data()), bytes.size());
      });
}

}  // namespace tp::dashboard
