#include "operator/scaling/follower.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>

#include "common/protocol/failures.hpp"
#include "operator/scaling/requests.hpp"

namespace tp::scaling {
namespace {

constexpr Duration kSurveyPeriod = 1s;
constexpr Duration kFirstReminder = 30s;
constexpr Duration kRevivalPause = 3s;

class Follower {
 public:
  Follower(const Limits& limits, const Resize& resize)
      : limits_(limits),
        resize_(resize),
        requests_(std::min(kFirstReminder, from_seconds(limits.hold_seconds))) {}

  void take(const Survey& survey) {
    const int active = count_active(survey.pool);
    if (!policy_) policy_.emplace(limits_, active);
    const bool held = policy_->holding();
    // The pool may have been set to bear more since the limits were given.
    const int size = std::max(policy_->advance(load_of(survey, meter_.advance(survey))),
                              static_cast<int>(domains_to_bear(survey.pool.failures)));
    if (held != policy_->holding()) {
      spdlog::info(held ? "the store takes records again, and the pool has caught up"
                        : "keeping the size: helpers cannot get their records into the store");
    }
    if (!resize_has_ended() || !requests_.due(size, active, survey.when - ended_)) return;
    spdlog::info("resizing from {} to {} helpers; the load needs {:.1f}", active, size, policy_->need());
    resizing_ = std::async(std::launch::async, resize_, size, survey.pool);
  }

  void revive(const Revival& revival) {
    if (!resize_has_ended() || Instant::clock::now() - ended_ < kRevivalPause || !revival.is_needed()) return;
    spdlog::info("restarting the processes that have died");
    resizing_ = std::async(std::launch::async, revival.run);
  }

 private:
  bool resize_has_ended() {
    if (!resizing_.valid()) return true;
    if (resizing_.wait_for(0s) != std::future_status::ready) return false;
    if (const Result<> done = resizing_.get(); !done) spdlog::warn("cannot resize: {}", done.error().message);
    ended_ = Instant::clock::now();
    return false;  // The survey in hand may be older than its end.
  }

  Limits limits_;
  const Resize& resize_;
  Requests requests_;
  Meter meter_;
  std::optional<Policy> policy_;
  Instant ended_ = Instant::clock::now();
  std::future<Result<>> resizing_;
};

}  // namespace

Load load_of(const Survey& survey, const Activity& activity) {
  double busy_seconds = 0;
  for (const auto& [id, seconds] : activity.busy_seconds) busy_seconds += seconds;
  const auto weight = [](const RunActivity& run) { return static_cast<double>(run.raw_bytes + run.blocks); };
  double total_weight = 0;
  double wait_seconds = 0;
  for (const auto& [id, run] : activity.runs) {
    total_weight += weight(run);
    wait_seconds += 1e-3 * run.wait_ms;
  }
  Load load{.interval = activity.interval, .queued = wait_seconds >= busy_seconds / 2};
  for (const auto& [id, run] : activity.runs)
    load.runs[id] = {busy_seconds * weight(run) / total_weight, 1e-3 * run.age_ms / run.blocks};

  size_t answered = 0;
  size_t troubled = 0;
  for (const std::optional<HelperReport>& report : survey.reports) {
    if (!report) continue;
    ++answered;
    if (is_blocked(*report)) ++troubled;
  }
  load.store_trouble = 2 * troubled >= answered;
  return load;
}

Result<> follow(const std::filesystem::path& pool_file, const Limits& limits, const Resize& resize,
                const Revival& revival, const StopsWithin& stops_within) {
  Result<Surveyor> surveyor = Surveyor::open(pool_file);
  if (!surveyor) return fail(surveyor.error());
  spdlog::info("keeping the pool between {} and {} helpers", limits.least, limits.most);
  Follower follower(limits, resize);
  bool answered = true;
  do {
    Result<Survey> survey = surveyor->take();
    if (survey && !survey->pool.doubt.empty())
      survey = fail(Code::kUnavailable, "the list of helpers may be old, since {}", survey->pool.doubt);
    if (survey) follower.take(*survey);
    follower.revive(revival);
    if (std::exchange(answered, survey.has_value()) && !survey)
      spdlog::warn("waiting for the pool: {}", survey.error().message);
  } while (!stops_within(kSurveyPeriod));
  return {};
}

}  // namespace tp::scaling
