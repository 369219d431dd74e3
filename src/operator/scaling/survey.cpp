#include "operator/scaling/survey.hpp"

#include <algorithm>

#include "operator/admin/services.hpp"

namespace tp::scaling {
namespace {

void add_difference(std::map<RunId, RunActivity>& runs, const RunTraffic& now, RunTraffic before,
                    uint64_t clock_ms) {
  if (now.blocks < before.blocks) before = {};  // The helper forgot the run, and has counted afresh.
  if (now.blocks == before.blocks) return;
  RunActivity& run = runs[now.run];
  run.blocks += now.blocks - before.blocks;
  run.raw_bytes += now.raw_bytes - std::min(before.raw_bytes, now.raw_bytes);
  run.encoded_bytes += now.encoded_bytes - std::min(before.encoded_bytes, now.encoded_bytes);
  run.wait_ms += now.wait_ms - std::min(before.wait_ms, now.wait_ms);
  run.age_ms += (now.blocks - before.blocks) * clock_ms - (now.first_tried_ms - before.first_tried_ms);
}

}  // namespace

Result<Surveyor> Surveyor::open(const std::filesystem::path& pool_file) {
  const Result<PoolFile> pool = read_operator_file(pool_file);
  if (!pool) return fail(pool.error());
  Surveyor surveyor;
  surveyor.file_ = pool_file;
  surveyor.client_ = std::make_unique<AdminClient>(*pool);
  const Result<PoolStatus> status = surveyor.client_->pool_status();
  if (!status && status.error().code == Code::kDenied) return fail(status.error());
  return surveyor;
}

Result<Survey> Surveyor::take() {
  Result<PoolStatus> pool = client_->pool_status();
  if (!pool || !pool->doubt.empty()) {
    if (const Result<PoolFile> file = read_operator_file(file_)) {
      // It may be another pool by now. The helpers of this one may outlive its seeds, and are not forgotten.
      if (file->credentials.key != client_->pool().credentials.key ||
          file->etcd_endpoints != client_->pool().etcd_endpoints)
        client_ = std::make_unique<AdminClient>(*file);
      client_->set_seeds(file->seeds);
    }
  }
  if (!pool) return fail(pool.error());
  Survey survey{Instant::clock::now(), std::move(*pool)};
  survey.reports = client_->reports_of(survey.pool);
  return survey;
}

int count_active(const PoolStatus& pool) {
  return static_cast<int>(std::ranges::count(pool.helpers, HelperState::kActive, &HelperStatus::state));
}

bool is_blocked(const HelperReport& report) {
  return gauge(report, "store_failing") + gauge(report, "staging_full") > 0;
}

Activity Meter::advance(const Survey& survey) {
  Activity activity{.interval = survey.when - last_.value_or(survey.when)};
  std::map<HelperId, std::optional<Reading>> readings;
  for (size_t i = 0; i < survey.reports.size(); ++i) {
    const HelperStatus& helper = survey.pool.helpers[i];
    std::optional<Reading> before;
    if (const auto known = readings_.find(helper.id); known != readings_.end()) {
      before = std::move(known->second);
    } else if (last_) {
      before.emplace();  // It has just joined.
    }
    if (!survey.reports[i]) {
      readings[helper.id] = std::move(before);
      continue;
    }
    Reading now{helper.pid, gauge(*survey.reports[i], "busy_seconds")};
    for (const RunTraffic& run : survey.reports[i]->runs) now.runs.emplace(run.run, run);
    if (before) {
      if (before->pid != now.pid || before->busy_seconds > now.busy_seconds) before.emplace();
      activity.busy_seconds[helper.id] =
          std::min(now.busy_seconds - before->busy_seconds, to_seconds(activity.interval));
      for (const auto& [id, run] : now.runs)
        add_difference(activity.runs, run, before->runs[id], survey.reports[i]->clock_ms);
    }
    readings[helper.id] = std::move(now);
  }
  readings_ = std::move(readings);
  last_ = survey.when;
  return activity;
}

}  // namespace tp::scaling
