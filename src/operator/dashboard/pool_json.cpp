#include <algorithm>

#include "operator/admin/status_report.hpp"
#include "operator/dashboard/results_api.hpp"
#include "operator/dashboard/views.hpp"
#include "results/reader/describe.hpp"

namespace tp::dashboard {
namespace {

constexpr size_t kRunsShown = 500;
constexpr size_t kMapCells = 128;

// A cell for each block, or for each stretch of many: 1 if one is missing, and 2 if one is at fault.
std::string block_map(const Declaration& declaration, const OpenStep& step) {
  const size_t slots = declaration.slot_count();
  std::string map(std::min(slots, kMapCells), '0');
  const auto mark = [&](const std::vector<Slot>& marked, char sign) {
    for (const size_t slot : marked) {
      if (slot < slots) map[slot * map.size() / slots] = sign;
    }
  };
  mark(step.missing, '1');
  mark(step.at_fault, '2');
  return map;
}

void add_progress(Json& json, const RunBoard& run) {
  const RunStatus& status = *run.status;
  const Declaration& declaration = status.declaration;
  json["published"] = status.published;
  if (run.has_open_step() && status.open_steps.back().saved == 0)
    json["lacking_s"] = Board::waiting_seconds(run);
  json["open_count"] = status.open_step_count;
  for (const OpenStep& step : status.open_steps) {
    const std::optional<int64_t> number = step.number(declaration);
    json["open"].push_back({{"step", number ? std::to_string(*number) : "?"},
                            {"of_writers", declaration.writers > 0},
                            {"saved", step.saved},
                            {"blocks", step.saved + step.missing.size()},
                            {"missing", describe_blocks(declaration, step.missing)},
                            {"at_fault", describe_blocks(declaration, step.at_fault)},
                            {"problem", step.problem},
                            {"map", block_map(declaration, step)}});
  }
}

Json live_run_json(const RunBoard& run) {
  const RunHealth health = run.health();
  Json json{{"name", run.summary.id.name},
            {"run", run.summary.id.run},
            {"uid", uid_text(run.summary.id)},
            {"owner", run.summary.owner},
            {"ledger", run.summary.ledger},
            {"rank", health.state},
            {"running", !run.summary.closed && run.figures.running()},
            {"lacking_s", static_cast<double>(run.figures.backlog.lacking_ms) / 1e3},
            {"raw_bytes", run.totals.raw_bytes},
            {"encoded_bytes", run.totals.encoded_bytes},
            {"stalls_s", Json::array()},
            {"open", Json::array()}};
  json.update(health_json(run.figures, health));
  for (const auto& [step, stall] : run.stalls) json["stalls_s"].push_back(stall);
  if (run.status || run.published() > 0) json["steps"] = run.published() - run.stored.deleted;
  if (run.status) add_progress(json, run);
  return json;
}

// If there are too many, the open and recently active ones.
Json runs_json(const Board& board) {
  std::vector<const RunBoard*> runs;
  for (const auto& [id, run] : board.runs()) runs.push_back(&run);
  std::ranges::stable_sort(runs, std::greater(), [](const RunBoard* run) {
    return std::tuple(!run->summary.closed, run->has_open_step(), run->figures.running(), run->listed);
  });
  runs.resize(std::min(runs.size(), kRunsShown));
  Json json = Json::array();
  for (const RunBoard* run : runs) json.push_back(live_run_json(*run));
  return json;
}

Json helpers_json(const Board& board) {
  const scaling::Survey& survey = board.survey();
  std::map<HelperId, Json> helpers;
  for (const auto& [id, marks] : board.marks()) helpers[id] = {{"id", id}, {"marks", marks}};
  for (size_t i = 0; i < survey.reports.size(); ++i) {
    const HelperStatus& helper = survey.pool.helpers[i];
    Json& json = helpers[helper.id];
    json.update({{"address", helper.address}, {"domain", helper.domain}});
    if (survey.reports[i]) json["staged_bytes"] = gauge(*survey.reports[i], "staged_bytes");
  }
  Json list = Json::array();
  for (auto& [id, json] : helpers) list.push_back(std::move(json));
  return list;
}

// A figure is null if it is unknown. "partial" names those that may be higher than it says.
Json sample_json(const Sample& sample) {
  Json json{{"unix_ms", sample.unix_ms},
            {"stall_cause", sample.stall_cause},
            {"outage", sample.outage},
            {"partial", Json::array()}};
  const auto add = [&](const char* key, const Figure& figure) {
    json[key] = figure.known() ? Json(*figure.known()) : Json();
    if (!figure.is_whole) json["partial"].push_back(key);
  };
  add("active", sample.active);
  add("bytes_per_s", sample.raw_bytes_per_second);
  add("stall_s", sample.stall_seconds);
  add("lag_s", sample.lag_seconds);
  add("backlog", sample.backlog);
  return json;
}

}  // namespace

std::string pool_json(const Board& board) {
  Json samples = Json::array();
  for (const Sample& sample : board.samples()) samples.push_back(sample_json(sample));
  Json json{{"error", board.error()},           {"alerts", board.alerts()},
            {"samples", std::move(samples)},    {"helpers", helpers_json(board)},
            {"run_count", board.runs().size()}, {"runs", runs_json(board)}};
  json.update(services_json(board.services(), board.survey().reports));
  json.update(bearing_json(bearing_of(board.survey().pool, board.survey().reports)));
  json["services_checked"] = board.services().has_value();
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace tp::dashboard
