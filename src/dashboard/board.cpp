#include "dashboard/board.hpp"

#include <algorithm>
#include <cmath>

namespace tp::dashboard {
namespace {

constexpr size_t kStepsKept = 40;
constexpr size_t kChecksAtOnce = 16;
constexpr Duration kQuietCheckPeriod = 60s;

char mark_of(HelperState state, const std::optional<HelperReport>& report, double busy_share) {
  if (state == HelperState::kLost) return kLost;
  if (state == HelperState::kSilent) return kSilent;
  if (state == HelperState::kDraining) return kDraining;
  if (!report) return kMute;
  if (scaling::is_blocked(*report)) return kBlocked;
  return static_cast<char>('0' + std::clamp(std::ceil(busy_share * 10), 0.0, 9.0));
}

void add(scaling::RunActivity& totals, const auto& more) {
  totals.blocks += more.blocks;
  totals.raw_bytes += more.raw_bytes;
  totals.encoded_bytes += more.encoded_bytes;
}

}  // namespace

std::optional<double> RunBoard::latest(std::optional<double> StepTimes::*figure) const {
  const auto step = std::find_if(steps.rbegin(), steps.rend(),
                                 [&](const auto& step) { return (step.second.*figure).has_value(); });
  return step == steps.rend() ? std::nullopt : step->second.*figure;
}

void Board::take(scaling::Survey survey, int64_t unix_ms) {
  error_.clear();
  survey_ = std::move(survey);
  const scaling::Activity activity = meter_.advance(survey_);
  update_runs(activity);
  Sample& sample = samples_.emplace_back(Sample{unix_ms, scaling::count_active(survey_.pool)});
  for (const auto& [id, run] : activity.runs)
    sample.raw_bytes_per_second += static_cast<double>(run.raw_bytes) / to_seconds(activity.interval);
  if (samples_.size() > kSamplesKept) samples_.pop_front();
  mark_helpers(activity);
}

void Board::mark_helpers(const scaling::Activity& activity) {
  for (auto& [id, marks] : marks_) {
    marks.push_back(kAbsent);
    marks.erase(0, marks.size() - samples_.size());
  }
  for (size_t i = 0; i < survey_.reports.size(); ++i) {
    const HelperStatus& helper = survey_.pool.helpers[i];
    const auto busy = activity.busy_seconds.find(helper.id);
    const double share =
        busy == activity.busy_seconds.end() ? 0 : busy->second / to_seconds(activity.interval);
    std::string& marks = marks_.try_emplace(helper.id, samples_.size(), kAbsent).first->second;
    marks.back() = mark_of(helper.state, survey_.reports[i], share);
  }
  std::erase_if(marks_, [](const auto& helper) {
    return helper.second.find_first_not_of(kAbsent) == std::string::npos;
  });
}

RunBoard& Board::entry(const RunId& id) {
  const auto [found, is_new] = runs_.try_emplace(id);
  if (is_new && !samples_.empty()) found->second.volume.emplace();
  return found->second;
}

void Board::update_runs(const scaling::Activity& activity) {
  for (const RunSummary& summary : survey_.pool.runs) {
    RunBoard& run = entry(summary.id);
    // Members that have left may have published steps which no report shows.
    run.changed_since_check |= run.summary.closed != summary.closed || run.summary.ledger != summary.ledger;
    run.summary = summary;
  }
  for (const auto& [id, more] : activity.runs) {
    RunBoard& run = entry(id);
    run.summary.id = id;
    add(run.totals, more);
    run.last_active = survey_.when;
    run.changed_since_check = true;
  }
  for (const std::optional<HelperReport>& report : survey_.reports) {
    if (!report) continue;
    for (const RunTraffic& traffic : report->runs) take_traffic(traffic);
  }
}

void Board::take_traffic(const RunTraffic& traffic) {
  const auto found = runs_.find(traffic.run);
  if (found == runs_.end()) return;
  RunBoard& run = found->second;
  if (samples_.empty()) add(run.totals, traffic);  // The meter counts from here on.
  if (traffic.blocks > 0) {
    std::optional<double>& stall = run.steps[traffic.newest_step].stall_seconds;
    stall = std::max(stall.value_or(0), static_cast<double>(traffic.recent_wait_ms) / 1e3);
  }
  if (traffic.steps_published > 0) {
    run.steps[traffic.published_step].lag_seconds = static_cast<double>(traffic.recent_lag_ms) / 1e3;
    run.changed_since_check |= run.status && run.status->published <= traffic.published_step;
  }
  while (run.steps.size() > kStepsKept) run.steps.erase(run.steps.begin());
}

// Runs in motion go first, and among equals the one that has waited longest.
std::vector<RunId> Board::runs_to_check() const {
  std::vector<std::tuple<bool, std::optional<Instant>, RunId>> due;
  for (const auto& [id, run] : runs_) {
    const bool wanted = run.changed_since_check || (run.has_open_step() && !run.summary.closed);
    const bool may_change = !run.summary.closed || run.has_open_step() || !run.status_error.empty();
    if (!wanted && !(may_change && survey_.when - *run.checked >= kQuietCheckPeriod)) continue;
    const bool moving = run.changed_since_check && run.last_active;
    const bool first = wanted && !run.summary.closed && (moving || !run.summary.ledger.empty());
    due.emplace_back(!first, run.checked, id);
  }
  std::ranges::sort(due);
  std::vector<RunId> runs;
  for (size_t i = 0; i < std::min(due.size(), kChecksAtOnce); ++i) runs.push_back(std::get<RunId>(due[i]));
  // One place goes to the others, so that none waits for ever.
  const auto other = std::ranges::find_if(due, [](const auto& run) { return std::get<bool>(run); });
  if (other != due.end() && other - due.begin() >= std::ssize(runs)) runs.back() = std::get<RunId>(*other);
  return runs;
}

void Board::take(const RunId& id, Result<RunStatus> status) {
  RunBoard& run = runs_.at(id);
  run.checked = survey_.when;
  run.changed_since_check = !status && !run.summary.closed;
  run.status_error = status ? "" : status.error().message;
  if (!status) return;
  if (!run.has_open_step() || run.status->published != status->published)
    run.oldest_open_since = survey_.when;
  if (!run.volume) run.volume = Volume{.next_step = status->published};
  run.status = std::move(*status);
}

std::vector<RunBoard> Board::runs_to_count() const {
  std::vector<RunBoard> behind;
  for (const auto& [id, run] : runs_) {
    if (!run.summary.closed && run.status && run.volume->next_step < run.status->published)
      behind.push_back(run);
  }
  return behind;
}

double Board::waiting_seconds(const RunBoard& run) {
  return run.has_open_step() ? to_seconds(*run.checked - run.oldest_open_since) : 0;
}

}  // namespace tp::dashboard
