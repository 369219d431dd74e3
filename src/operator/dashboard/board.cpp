#include "operator/dashboard/board.hpp"

#include <algorithm>
#include <cmath>

#include "operator/admin/alerts.hpp"

namespace tp::dashboard {
namespace {

constexpr size_t kStepsKept = 16;
constexpr size_t kChecksAtOnce = 16;
constexpr Duration kQuietCheckPeriod = 60s;
// Of runs that are closed or have left the pool. No survey need show that they were deleted, or closed.
constexpr Duration kEndedCheckPeriod = 2s;
constexpr size_t kEndedChecksAtOnce = 4;
constexpr Duration kKeptAfterLeaving = 600s;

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

// The cause of the longer of a look's two stalls. One that has ended gets the cause that lasted longest.
std::string follow(Blockage& blockage, const RunFigures& now, double ended_stall) {
  std::string cause = now.blocked_by;
  if (ended_stall > now.blocked && blockage.seconds > 0 && 2 * ended_stall > blockage.seconds) {
    const auto looks = [](const auto& item) { return item.second; };
    cause = std::ranges::max_element(blockage.looks_by_cause, {}, looks)->first;
  }
  if (2 * now.blocked < blockage.seconds) blockage.looks_by_cause.clear();
  blockage.seconds = now.blocked;
  if (now.blocked > 0) ++blockage.looks_by_cause[now.blocked_by];
  return cause;
}

std::string outage_of(const Result<ServiceHealth>& services) {
  if (!services) return "etcd and the store could not be checked";
  if (services->etcd_error.empty()) return services->store_error.empty() ? "" : "the store took no writes";
  return services->store_error.empty() ? "etcd took no writes" : "etcd and the store took no writes";
}

}  // namespace

RunHealth RunBoard::health() const {
  if (!status && !status_error) return judge(summary, figures, nullptr);
  // A ledger that lies in the store does not change while the store is away.
  const bool stands = status && (!status_error || is_due_to_outage(summary, *status_error, store_failing));
  const Result<RunStatus> read = stands ? Result<RunStatus>(*status) : fail(*status_error);
  return judge(summary, figures, &read, store_failing);
}

StepIndex RunBoard::published() const {
  return std::max<StepIndex>({status ? status->published : 0, figures.backlog.published, stored.published});
}

void Board::take(scaling::Survey survey, int64_t unix_ms) {
  error_.clear();
  if (!surveyed_) std::tie(first_unix_ms_, first_survey_) = std::pair(unix_ms, survey.when);
  survey_ = std::move(survey);
  const scaling::Activity activity = meter_.advance(survey_);
  std::map<RunId, RunFigures> figures = figures_of(survey_.reports, survey_.pool);
  for (const auto& [id, run] : figures) {
    if (run.may_wait() && !deleted_.contains(id)) entry(id).summary.id = id;
  }
  update_runs(activity);
  Sample sample{.unix_ms = unix_ms,
                .active = {static_cast<double>(scaling::count_active(survey_.pool)), true},
                .raw_bytes_per_second = {.is_whole = surveyed_},
                .stall_seconds = {.is_whole = true},
                .lag_seconds = {.is_whole = true},
                .backlog = {.is_whole = true},
                .outage = outage_of(services_)};
  for (const auto& [id, run] : activity.runs)
    sample.raw_bytes_per_second.least += static_cast<double>(run.raw_bytes) / to_seconds(activity.interval);
  std::map<RunId, EndedStall> ended = take_ended_stalls();
  for (auto& [id, run] : runs_) take_figures(run, std::move(figures[id]), ended[id], sample);
  add_sample(std::move(sample));
  mark_helpers(activity);
  surveyed_ = true;
}

void Board::take_failure(const Error& error, int64_t unix_ms) {
  error_ = error.message;
  add_sample({.unix_ms = unix_ms, .outage = "the pool did not answer"});
}

void Board::take(Result<ServiceHealth> services) {
  services_ = std::move(services);
  for (auto& [id, run] : runs_) run.store_failing = is_store_failing(services_);
}

void Board::take(const Result<LeftRuns>& listing) { listing_alerts_ = listing_alerts(listing); }

std::vector<std::string> Board::alerts() const {
  if (!error_.empty()) return {"The pool does not answer, so this is how it last was: " + error_};
  std::vector<std::string> alerts = pool_alerts(survey_.pool, survey_.reports, services_);
  std::vector<std::pair<RunId, RunHealth>> judged;
  judged.reserve(runs_.size());
  for (const auto& [id, run] : runs_) judged.emplace_back(id, run.health());
  std::ranges::move(run_alerts(std::move(judged)), std::back_inserter(alerts));
  std::ranges::copy(listing_alerts_, std::back_inserter(alerts));
  return alerts;
}

void Board::add_sample(Sample sample) {
  samples_.push_back(std::move(sample));
  if (samples_.size() > kSamplesKept) samples_.pop_front();
  for (auto& [id, marks] : marks_) {
    marks.push_back(kAbsent);
    marks.erase(0, marks.size() - samples_.size());
  }
}

void Board::mark_helpers(const scaling::Activity& activity) {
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
  RunBoard& run = runs_[id];
  run.listed = survey_.when;
  return run;
}

// A sequence number is about the time of the declaration. If clocks differ, a run is only counted from later.
// One that has been on the board, and has dropped off, is older than kKeptAfterLeaving.
bool Board::is_new(const RunStatus& run) const {
  const int64_t since = std::max(first_unix_ms_, samples_.back().unix_ms - to_ms(kKeptAfterLeaving) / 2);
  return run.sequence && std::cmp_greater_equal(*run.sequence, since);
}

void Board::update_runs(const scaling::Activity& activity) {
  const std::set<RunId> deleted = std::exchange(deleted_, {});
  std::set<RunId> listed;
  for (RunSummary summary : survey_.pool.runs) {
    if (summary.closed && deleted.contains(summary.id)) {
      deleted_.insert(summary.id);
      continue;
    }
    listed.insert(summary.id);
    RunBoard& run = entry(summary.id);
    // The listing of runs that have left the pool can be older than the status.
    summary.closed |= summary.ledger.empty() && run.status && run.status->closed;
    // Members that have left may have published steps which no report shows.
    run.changed_since_check |= run.summary.closed != summary.closed || run.summary.ledger != summary.ledger;
    run.summary = std::move(summary);
  }
  for (const auto& [id, more] : activity.runs) {
    RunBoard& run = entry(id);
    run.summary.id = id;
    add(run.totals, more);
    run.changed_since_check = true;
  }
  // A run that is finished or idle leaves the pool's list, and stays on the page for a while.
  for (auto& [id, run] : runs_) {
    if (!listed.contains(id) && !std::exchange(run.summary.ledger, {}).empty())
      run.changed_since_check = true;
  }
  std::erase_if(runs_, [&](const auto& run) { return survey_.when - run.second.listed > kKeptAfterLeaving; });
  drop_namesakes(listed);
  if (surveyed_) return;
  for (const std::optional<HelperReport>& report : survey_.reports) {  // The meter counts from here on.
    if (!report) continue;
    for (const RunTraffic& traffic : report->runs) {
      if (const auto run = runs_.find(traffic.run); run != runs_.end()) add(run->second.totals, traffic);
    }
  }
}

// A name has one run at a time. Helpers and senders may go on speaking of one that has been removed.
void Board::drop_namesakes(const std::set<RunId>& listed) {
  const auto claim = [&](auto run) {
    return std::tuple(listed.contains(run->first), run->second.status.has_value());
  };
  for (auto run = runs_.begin(); run != runs_.end() && std::next(run) != runs_.end();) {
    const auto next = std::next(run);
    if (run->first.by_name() != next->first.by_name()) {
      run = next;
    } else if (claim(run) < claim(next)) {
      run = runs_.erase(run);
    } else {
      runs_.erase(next);
    }
  }
}

std::map<RunId, EndedStall> Board::take_ended_stalls() {
  std::map<RunId, EndedStall> longest;
  std::map<HelperId, uint64_t> clocks_ms;
  for (size_t i = 0; i < survey_.reports.size(); ++i) {
    const HelperId& helper = survey_.pool.helpers[i].id;
    const std::optional<HelperReport>& report = survey_.reports[i];
    clocks_ms[helper] = report ? report->clock_ms : clocks_ms_[helper];
    if (!report || !surveyed_) continue;
    const auto watched_ms = static_cast<uint64_t>(to_ms(survey_.when - first_survey_));
    const uint64_t since_ms = clocks_ms_[helper] > 0
                                  ? clocks_ms_[helper]
                                  : report->clock_ms - std::min(report->clock_ms, watched_ms);
    for (const RunTraffic& traffic : report->runs) {
      const auto stall = std::ranges::lower_bound(traffic.stalls, since_ms, {}, &EndedStall::clock_ms);
      if (stall == traffic.stalls.end()) continue;
      longest[traffic.run] = std::ranges::max(longest[traffic.run], *stall, {}, &EndedStall::waited_ms);
    }
  }
  clocks_ms_ = std::move(clocks_ms);
  return longest;
}

void Board::take_figures(RunBoard& run, RunFigures now, const EndedStall& ended, Sample& sample) {
  const RunFigures& before = run.figures;
  // Helpers that have left took their part of the figures with them.
  const auto stall_of = [](const RunFigures& one) { return std::pair(one.newest_step, one.newest_stall); };
  const auto lag_of = [](const RunFigures& one) { return std::pair(one.published_step, one.published_lag); };
  if (stall_of(now) < stall_of(before)) std::tie(now.newest_step, now.newest_stall) = stall_of(before);
  if (lag_of(now) < lag_of(before)) std::tie(now.published_step, now.published_lag) = lag_of(before);
  const bool is_news = (surveyed_ || now.running()) && lag_of(now) != lag_of(before);
  const double lagged = is_news ? now.published_lag.value_or(0) : 0;

  const double ended_stall = static_cast<double>(ended.waited_ms) / 1e3;
  const double stall = std::max(ended_stall, now.blocked);
  const std::string cause = follow(run.blockage, now, ended_stall);
  if (stall > sample.stall_seconds.least) {
    sample.stall_seconds.least = stall;
    sample.stall_cause = run.summary.id.name + (cause.empty() ? "" : ": " + cause);
  }
  sample.lag_seconds.least =
      std::max({sample.lag_seconds.least, lagged, static_cast<double>(now.backlog.complete_ms) / 1e3});

  if (now.newest_stall)
    run.stalls[now.newest_step] = std::max(run.stalls[now.newest_step], *now.newest_stall);
  if (ended_stall > 0) run.stalls[ended.step] = std::max(run.stalls[ended.step], ended_stall);
  while (run.stalls.size() > kStepsKept) run.stalls.erase(run.stalls.begin());
  run.changed_since_check |= run.status && now.published_lag && run.status->published <= now.published_step;
  const auto begun_of = [](const RunFigures& one) {
    return one.begun ? std::optional(one.begun->step) : std::nullopt;
  };
  run.changed_since_check |= begun_of(now) != begun_of(before);
  run.figures = std::move(now);
  run.store_failing = is_store_failing(services_);

  const RunHealth health = run.health();
  if (health.troubles.empty() && run.summary.closed) return;
  sample.backlog.least += static_cast<double>(health.backlog.value_or(0));
  if (health.troubles.empty()) return;
  sample.stall_seconds.is_whole &= run.figures.doubt.empty();
  sample.lag_seconds.is_whole &= health.lag || health.backlog == 0;
  sample.backlog.is_whole &= health.backlog.has_value();
}

// Runs in motion go first, and among equals the one that has waited longest.
std::vector<RunId> Board::runs_to_check() const {
  std::vector<std::tuple<bool, std::optional<Instant>, RunId>> due;
  for (const auto& [id, run] : runs_) {
    if (run.figures.lacks_quorum) continue;  // It would hold up the next look for seconds.
    const bool wanted = run.changed_since_check || (run.has_open_step() && !run.summary.ledger.empty());
    const bool may_change = !run.summary.closed || run.has_open_step() || run.status_error;
    if (!wanted && !(may_change && survey_.when - *run.checked >= kQuietCheckPeriod)) continue;
    const bool moving = run.changed_since_check && run.totals.blocks > 0;
    const bool first = wanted && !run.summary.closed && (moving || !run.summary.ledger.empty());
    due.emplace_back(!first, run.checked, id);
  }
  std::ranges::sort(due);
  std::vector<RunId> runs;
  for (size_t i = 0; i < std::min(due.size(), kChecksAtOnce); ++i) runs.push_back(std::get<RunId>(due[i]));
  // One place goes to the others, so that none waits for ever.
  const auto other = std::ranges::find_if(due, [](const auto& run) { return std::get<bool>(run); });
  if (other != due.end() && other - due.begin() >= std::ssize(runs)) runs.back() = std::get<RunId>(*other);

  std::vector<std::pair<Instant, RunId>> ended;
  for (const auto& [id, run] : runs_) {
    if ((run.summary.closed || run.listed < survey_.when) && run.checked &&
        survey_.when - *run.checked >= kEndedCheckPeriod && std::ranges::count(runs, id) == 0)
      ended.emplace_back(*run.checked, id);
  }
  std::ranges::sort(ended);
  ended.resize(std::min({ended.size(), kEndedChecksAtOnce, kChecksAtOnce - runs.size()}));
  for (const auto& [checked, id] : ended) runs.push_back(id);
  return runs;
}

void Board::take(const RunId& id, Result<RunStatus> status) {
  if (!status && status.error().code == Code::kNotFound) {  // It has been deleted.
    runs_.erase(id);
    deleted_.insert(id);
    return;
  }
  if (!runs_.contains(id)) return;
  RunBoard& run = runs_.at(id);
  run.checked = survey_.when;
  run.changed_since_check = !status && !run.summary.closed;
  run.status_error = status ? std::nullopt : std::optional(status.error());
  if (!status) return;
  add_unended_step(*status, run.figures);
  if (!run.has_open_step() || run.status->published != status->published)
    run.oldest_open_since = survey_.when;
  if (!run.volume) run.volume = Volume{.next_step = is_new(*status) ? 0 : status->published};
  run.summary.closed |= status->closed;
  run.status = std::move(*status);
}

void Board::take(const RunBoard& counted, const Volume& volume) {
  const auto run = runs_.find(counted.summary.id);
  if (run != runs_.end() && run->second.status) run->second.volume = volume;
}

void Board::take(const RunId& id, const StoredSteps& steps) {
  if (const auto run = runs_.find(id); run != runs_.end()) run->second.stored = steps;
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
