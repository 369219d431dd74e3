#include "operator/dashboard/results_api.hpp"

#include <algorithm>
#include <charconv>

#include "results/reader/describe.hpp"

namespace tp::dashboard {
namespace {

std::string value_of(const Query& query, const std::string& name) {
  const auto found = query.find(name);
  return found == query.end() ? "" : found->second;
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
  const std::string text = value_of(query, "index");
  StepIndex index = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), index);
  if (error != std::errc() || end != text.data() + text.size() || index >= kMaxSteps)
    return fail(Code::kInvalid, "index must be a step's position, from 0");
  return find_run(reader, query).and_then([&](const Run& run) {
    return run.numbering().find_number(index).and_then([&](const std::optional<int64_t>& number) {
      return number ? run.step(*number) : fail(Code::kNotFound, "the step is not published");
    });
  });
}

// A whole step may have thousands of fields, so only this one's results are read.
Result<Json> outline_with(const Step& step, const std::string& name) {
  Json json = describe_outline(step);
  if (!step.id_of(name)) return json;
  return step.field(name).map([&](const FieldResult* field) {
    json["fields"][name].update(describe(step.spec(*field), *field));
    return std::move(json);
  });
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
  return list_steps(run->store(), run->info()).map([&](const std::vector<StepState>& present) {
    Json json = describe(run->info());
    json["published"] = present.size();
    json["kept"] = kept_ranges(present);
    return json_text(json);
  });
}

Result<std::string> step_json(const Reader& reader, const Query& query) {
  const Result<Step> step = find_step(reader, query);
  if (!step) return fail(step.error());
  const Result<Json> described =
      step->manifest().whole ? outline_with(*step, value_of(query, "field")) : describe(*step);
  return described.map([&](Json json) {
    json["step"] = std::to_string(step->number());
    return json_text(json);
  });
}

Result<std::string> picture_png(const Reader& reader, const Query& query) {
  const std::string file = value_of(query, "file");
  if (!file.ends_with(".png")) return fail(Code::kInvalid, "file must name a PNG picture");
  const Result<Step> step = find_step(reader, query);
  if (!step) return fail(step.error());
  return step->field(value_of(query, "field"))
      .and_then([&](const FieldResult* field) { return step->attachment(*field, file); })
      .map([](const Buffer& bytes) {
        return std::string(reinterpret_cast<const char*>(bytes.data()), bytes.size());
      });
}

}  // namespace tp::dashboard
