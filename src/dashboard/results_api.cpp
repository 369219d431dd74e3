#include "dashboard/results_api.hpp"

#include <algorithm>
#include <charconv>

#include "reader/describe.hpp"

namespace tp::dashboard {
namespace {

std::string value_of(const Query& query, const std::string& name) {
  const auto found = query.find(name);
  return found == query.end() ? "" : found->second;
}

Result<Run> find_run(const Reader& reader, const Query& query) {
  const RunId id{value_of(query, "name"), value_of(query, "run")};
  return check_name("name", id.name).and_then([&] { return check_name("run", id.run); }).and_then([&] {
    return reader.run(id.name, id.run);
  });
}

// By index, because a step's number may be too large for JavaScript.
Result<Step> find_step(const Reader& reader, const Query& query) {
  const std::string text = value_of(query, "index");
  StepIndex index = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), index);
  if (error != std::errc() || end != text.data() + text.size() || index >= kMaxSteps)
    return fail(Code::kInvalid, "index must be a step's position, from 0");
  return find_run(reader, query).and_then([&](const Run& run) {
    return run.step(run.declaration().step_number(index));
  });
}

}  // namespace

Result<std::string> run_json(const Reader& reader, const Query& query) {
  const Result<Run> run = find_run(reader, query);
  if (!run) return fail(run.error());
  return list_steps(run->store(), run->info()).map([&](const std::vector<StepState>& present) {
    Json json = describe(run->info());
    json["first"] = std::ranges::find(present, StepState::kThere) - present.begin();
    json["last"] = std::ssize(present) - 1;
    return json_text(json);
  });
}

Result<std::string> step_json(const Reader& reader, const Query& query) {
  return find_step(reader, query).map([](const Step& step) {
    Json json = describe(step);
    json["step"] = std::to_string(step.number());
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
