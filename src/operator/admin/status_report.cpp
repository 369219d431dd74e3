#include "operator/admin/status_report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "operator/admin/alerts.hpp"
#include "operator/admin/helper_alerts.hpp"

namespace tp {
namespace {

using Json = nlohmann::ordered_json;
using BlocksByField = std::map<std::string, std::vector<uint32_t>>;

constexpr size_t kMostListed = 32;  // Helpers, or runs.

BlocksByField by_field(const Declaration& declaration, const std::vector<Slot>& slots) {
  BlocksByField blocks;
  const Slot slot_count = declaration.slot_count();
  for (const Slot slot : slots) {
    if (slot >= slot_count) continue;
    if (declaration.writers > 0) {
      blocks["writers"].push_back(slot);
      continue;
    }
    const FieldBlock place = declaration.block_at(slot);
    blocks[declaration.fields[place.field].name].push_back(place.block);
  }
  for (auto& [field, numbers] : blocks) std::ranges::sort(numbers);
  return blocks;
}

// The step after the last published one is worth showing only if it has begun, or holds up later ones.
std::span<const OpenStep> begun_steps(const RunStatus& run) {
  const std::vector<OpenStep>& steps = run.open_steps;
  if (run.declaration.writers == 0 && steps.size() == 1 && steps[0].saved == 0 && steps[0].problem.empty())
    return {};
  return steps;
}

void add_progress(Json& simulation, const RunStatus& run) {
  const Declaration& declaration = run.declaration;
  simulation["published"] = run.published;
  const auto or_null = [](std::optional<int64_t> number) { return number ? Json(*number) : Json(); };
  const OpenStep next{.step = run.published};
  simulation["next_step"] =
      or_null((run.open_steps.empty() ? next : run.open_steps.front()).number(declaration));
  simulation["unpublished_count"] = run.open_step_count;
  simulation["unpublished"] = Json::array();
  for (const OpenStep& step : begun_steps(run)) {
    simulation["unpublished"].push_back({{"step", or_null(step.number(declaration))},
                                         {"saved", step.saved},
                                         {"missing", by_field(declaration, step.missing)},
                                         {"problem", step.problem.empty() ? Json() : Json(step.problem)},
                                         {"at_fault", by_field(declaration, step.at_fault)}});
  }
}

// Users choose names, which must not reach the operator's terminal as control codes.
std::string printable(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char c) { return c < ' ' || c == 0x7f; }, '?');
  return text;
}

// "rho 0-3, 7; u 2"
std::string describe(const BlocksByField& blocks) {
  constexpr size_t kMaxRanges = 24;
  std::vector<std::string> fields;
  for (const auto& [field, numbers] : blocks) {
    std::vector<std::string> ranges;
    size_t first = 0;
    while (first < numbers.size() && ranges.size() < kMaxRanges) {
      size_t last = first;
      while (last + 1 < numbers.size() && numbers[last + 1] == numbers[last] + 1) ++last;
      ranges.push_back(first == last ? fmt::format("{}", numbers[first])
                                     : fmt::format("{}-{}", numbers[first], numbers[last]));
      first = last + 1;
    }
    if (first < numbers.size()) ranges.push_back(fmt::format("and {} more", numbers.size() - first));
    fields.push_back(fmt::format("{} {}", field, fmt::join(ranges, ", ")));
  }
  return fmt::format("{}", fmt::join(fields, "; "));
}

void add_progress(std::vector<std::string>& lines, const RunStatus& run) {
  const Declaration& declaration = run.declaration;
  lines.push_back(run.published == 0 ? "  no step is published"
                                     : fmt::format("  {} published", run.published));
  const auto last = declaration.writers > 0 ? run.last_number : declaration.step_number(run.published - 1);
  if (run.published > 0 && last) lines.back() += fmt::format(", up to step {}", *last);
  for (const OpenStep& step : begun_steps(run)) {
    std::string line =
        fmt::format("  {}: {} of {} {}", step.name(declaration), step.saved, step.saved + step.missing.size(),
                    declaration.writers > 0 ? "writers have ended it" : "blocks saved");
    if (!step.missing.empty()) line += "; missing " + describe_blocks(declaration, step.missing);
    lines.push_back(std::move(line));
    if (!step.problem.empty()) lines.push_back("    problem: " + step.problem);
    if (!step.at_fault.empty())
      lines.push_back("    at fault: " + describe_blocks(declaration, step.at_fault));
  }
  if (run.open_step_count > run.open_steps.size())
    lines.push_back(fmt::format("  ... {} unpublished steps in all", run.open_step_count));
}

void add_helpers(std::vector<std::string>& lines, const PoolStatus& pool, bool all) {
  std::map<HelperState, size_t> counts{{HelperState::kActive, 0}};
  size_t id_width = 0;
  for (const HelperStatus& helper : pool.helpers) {
    ++counts[helper.state];
    id_width = std::max(id_width, helper.id.size());
  }
  std::vector<std::string> totals;
  totals.reserve(counts.size());
  for (const auto& [state, count] : counts) totals.push_back(fmt::format("{} {}", count, state_name(state)));
  lines.push_back(fmt::format("View {}. Helpers: {}", pool.view, fmt::join(totals, ", ")));
  if (!pool.doubt.empty()) lines.push_back("This view may be old, since " + pool.doubt);
  std::vector<HelperStatus> listed = pool.helpers;
  if (!all && listed.size() > kMostListed) {
    std::erase_if(listed, [](const HelperStatus& helper) { return helper.state == HelperState::kActive; });
    std::ranges::stable_sort(listed, std::greater(), &HelperStatus::state);
    listed.resize(std::min(listed.size(), kMostListed));
  }
  for (const HelperStatus& helper : listed) {
    lines.push_back(fmt::format("  {:<{}}  {:<8}  {:<21}  pid {:<7}  domain {}", helper.id, id_width,
                                state_name(helper.state), helper.address, helper.pid, helper.domain));
  }
  if (listed.size() < pool.helpers.size())
    lines.push_back(fmt::format("  ... {} helpers in all, which --all lists", pool.helpers.size()));
}

std::string headline(const RunSummary& run) {
  std::string line = fmt::format("Simulation {}, run {}", run.id.name, run.id.run);
  if (!run.owner.empty()) line += ", of user " + run.owner;
  if (run.closed) return line + ", closed";
  return line + (run.ledger.empty() ? ", ledger in the store"
                                    : fmt::format(", ledger on {}", fmt::join(run.ledger, " ")));
}

template <class T>
Json or_null(std::optional<T> value) {
  return value ? Json(*value) : Json();
}

uint64_t unlisted_count(const LeftRuns& left) { return left.more + left.unnamed + left.away; }

struct Verdict {
  std::vector<std::string> alerts;
  std::vector<std::string> notes;
  std::vector<std::pair<RunFigures, RunHealth>> runs;
};

Verdict verdict_of(const StatusReport& report) {
  if (!report.checkup) return {};
  Verdict verdict;
  if (report.checkup->is_of_pool) {
    verdict.alerts = pool_alerts(report.pool, report.checkup->reports, report.checkup->services);
    verdict.notes = compare_setups(report.pool, report.checkup->reports).notes;
  }
  if (report.no_seed_answers)
    verdict.alerts.emplace_back(
        "No seed of the pool file answers, so new jobs cannot find the pool. Bring one back, or run "
        "`tidepool seeds`");
  const bool store_failing = is_store_failing(report.checkup->services);
  std::vector<std::pair<RunId, RunHealth>> judged;
  std::map<RunId, RunFigures> figures = figures_of(report.checkup->reports, report.pool);
  for (size_t i = 0; i < report.runs.size(); ++i) {
    const RunSummary& run = report.pool.runs[i];
    verdict.runs.emplace_back(figures[run.id], judge(run, figures[run.id], &report.runs[i], store_failing));
    judged.emplace_back(run.id, verdict.runs.back().second);
  }
  std::ranges::move(run_alerts(std::move(judged)), std::back_inserter(verdict.alerts));
  std::ranges::move(listing_alerts(report.unchecked), std::back_inserter(verdict.alerts));
  return verdict;
}

// "  behind; stall 0.012 s; lag 31.4 s; backlog 30"
std::string health_line(const RunFigures& figures, const RunHealth& health) {
  std::string line = fmt::format("  {}", state_name(health.state));
  if (const auto stall = figures.stall()) line += fmt::format("; stall {:.3f} s", *stall);
  if (!figures.stall() && !figures.doubt.empty()) line += "; stall unknown";
  if (figures.worst_stall > figures.stall().value_or(0))
    line += fmt::format(" (up to {:.3f} s in the last minute)", figures.worst_stall);
  if (health.lag) line += fmt::format("; lag {:.3f} s", *health.lag);
  if (!health.lag && health.backlog != 0) line += "; lag unknown";
  if (health.backlog > 0) line += fmt::format("; backlog {}", *health.backlog);
  if (!health.backlog) line += "; backlog unknown";
  return line;
}

std::string calm_runs_line(const Verdict& verdict) {
  std::map<Condition, size_t> counts;
  double stall = 0;
  for (const auto& [figures, health] : verdict.runs) {
    if (!health.troubles.empty()) continue;
    ++counts[health.state];
    stall = std::max(stall, figures.worst_stall);
  }
  std::vector<std::string> states;
  states.reserve(counts.size());
  for (const auto& [state, runs] : counts) states.push_back(fmt::format("{} {}", runs, state_name(state)));
  return fmt::format(
      "Runs that need no attention, which --all lists: {}; stall up to {:.3f} s in the last minute",
      fmt::join(states, ", "), stall);
}

void add_health(Json& json, const StatusReport& report) {
  if (!report.checkup) return;
  const Verdict verdict = verdict_of(report);
  for (size_t i = 0; i < verdict.runs.size(); ++i)
    json["simulations"][i].update(std::apply(health_json, verdict.runs[i]));
  json["alerts"] = verdict.alerts;
  if (!report.checkup->is_of_pool) return;
  json["healthy"] = verdict.alerts.empty();
  json["notes"] = verdict.notes;
  json.update(services_json(report.checkup->services, report.checkup->reports));
  json.update(bearing_json(bearing_of(report.pool, report.checkup->reports)));
  const Exposure exposure = exposure_of(report.checkup->reports);
  json["exposed_bytes"] = static_cast<uint64_t>(exposure.bytes);
  json["exposed_seconds"] = exposure.seconds;
}

}  // namespace

Json services_json(const Result<ServiceHealth>& services, const HelperReports& reports) {
  const auto or_nothing = [](const std::string& text) { return text.empty() ? Json() : Json(text); };
  const auto service = [&](std::string ServiceHealth::*error) -> Json {
    const std::string& text = services ? (*services).*error : services.error().message;
    return {{"ok", text.empty()}, {"error", or_nothing(text)}};
  };
  Json json{{"etcd", service(&ServiceHealth::etcd_error)}, {"store", service(&ServiceHealth::store_error)}};
  json["etcd"]["members_error"] = or_nothing(services ? services->etcd_members_error : "");
  Json& store = json["store"];
  store["shards"] = Json::array();
  for (const ShardHealth& shard : shards_of(reports, services)) {
    const bool is_well = shard.trouble.empty();
    store["shards"].push_back({{"id", shard.shard},
                               {"location", shard.location},
                               {"cause", is_well ? Json() : Json(cause_name(shard.trouble.cause))},
                               {"error", or_nothing(shard.trouble.words)}});
    if (!is_well && store["ok"] == true) store.update({{"ok", false}, {"error", describe(shard)}});
  }
  return json;
}

Json bearing_json(const Bearing& bearing) {
  return {{"failures", bearing.wanted},
          {"bears",
           {{"helpers", bearing.helpers},
            {"domains", bearing.domains},
            {"cause", bearing.cause.empty() ? Json() : Json(bearing.cause)}}}};
}

Json health_json(const RunFigures& figures, const RunHealth& health) {
  return {{"state", state_name(health.state)},
          {"troubles", health.troubles},
          {"stall_s", or_null(figures.stall())},
          {"stall_unknown", !figures.doubt.empty()},
          {"worst_stall_s", figures.worst_stall},
          {"blocked_s", figures.blocked},
          {"blocked_by", figures.blocked > 0 ? Json(figures.blocked_by) : Json()},
          {"blocked_cause", figures.blocked > 0 ? Json(cause_name(figures.blocked_cause)) : Json()},
          {"lag_s", or_null(health.lag)},
          {"backlog", or_null(health.backlog)}};
}

std::string_view state_name(HelperState state) {
  constexpr std::array<std::string_view, 4> kNames = {"active", "draining", "silent", "lost"};
  const auto index = static_cast<size_t>(state);
  return index < kNames.size() ? kNames[index] : "unknown";
}

std::string describe_blocks(const Declaration& declaration, const std::vector<Slot>& slots) {
  if (declaration.writers > 0 && slots.size() == 1) return fmt::format("writer {}", slots[0]);
  return describe(by_field(declaration, slots));
}

Json status_json(const StatusReport& report) {
  Json helpers = Json::array();
  for (const HelperStatus& helper : report.pool.helpers) {
    helpers.push_back({{"id", helper.id},
                       {"pid", helper.pid},
                       {"state", state_name(helper.state)},
                       {"dir", helper.dir},
                       {"address", helper.address},
                       {"domain", helper.domain}});
  }
  Json simulations = Json::array();
  for (size_t i = 0; i < report.pool.runs.size(); ++i) {
    const RunSummary& run = report.pool.runs[i];
    Json& simulation = simulations.emplace_back(Json{{"name", run.id.name},
                                                     {"run", run.id.run},
                                                     {"owner", run.owner},
                                                     {"closed", run.closed},
                                                     {"ledger", run.ledger}});
    if (report.runs.empty()) continue;
    if (report.runs[i]) {
      add_progress(simulation, *report.runs[i]);
    } else {
      simulation["error"] = report.runs[i].error().message;
    }
  }
  Json json{{"view", report.pool.view},
            {"view_doubt", report.pool.doubt.empty() ? Json() : Json(report.pool.doubt)},
            {"failures", report.pool.failures},
            {"etcd_pids", report.etcd_pids},
            {"helpers", std::move(helpers)},
            {"simulations", std::move(simulations)},
            {"unlisted_runs", report.unlisted ? Json(unlisted_count(*report.unlisted)) : Json()}};
  add_health(json, report);
  return json;
}

std::string status_text(const StatusReport& report, bool all) {
  const Verdict verdict = verdict_of(report);
  std::vector<std::string> lines;
  add_helpers(lines, report.pool, all);
  const bool is_of_pool = report.checkup && report.checkup->is_of_pool;
  if (is_of_pool) lines.push_back(describe(bearing_of(report.pool, report.checkup->reports)) + '.');
  if (report.pool.runs.empty()) lines.emplace_back("No simulations.");
  const auto is_left_out = [&](const auto& run) {
    return !all && verdict.runs.size() > kMostListed && run.second.troubles.empty();
  };
  if (std::ranges::any_of(verdict.runs, is_left_out)) lines.push_back(calm_runs_line(verdict));
  for (size_t i = 0; i < report.pool.runs.size(); ++i) {
    if (report.checkup && is_left_out(verdict.runs[i])) continue;
    lines.push_back(headline(report.pool.runs[i]));
    if (report.checkup) lines.push_back(std::apply(health_line, verdict.runs[i]));
    if (report.runs.empty()) continue;
    if (report.runs[i]) {
      add_progress(lines, *report.runs[i]);
    } else {
      lines.push_back("  its steps are unknown: " + report.runs[i].error().message);
    }
  }
  if (!report.unlisted) {
    lines.push_back("Runs that have left the pool are unknown: " + report.unlisted.error().message);
  } else if (const uint64_t count = unlisted_count(*report.unlisted); count > 0) {
    lines.push_back(fmt::format("... and at most {} more runs that have left the pool", count));
    if (report.unlisted->away > 0)
      lines.back() += fmt::format(", {} of them last seen moved or removed", report.unlisted->away);
  }
  for (const std::string& note : verdict.notes) lines.push_back("Note: " + note);
  if (is_of_pool && verdict.alerts.empty()) lines.emplace_back("Healthy. etcd and the store take writes.");
  if (!verdict.alerts.empty()) lines.emplace_back("NOT HEALTHY:");
  for (const std::string& alert : verdict.alerts) lines.push_back("  " + alert);
  std::string text;
  for (const std::string& line : lines) text += printable(line) + '\n';
  return text;
}

}  // namespace tp
