#include "operator/scaling/policy.hpp"

#include <algorithm>
#include <cmath>

#include "common/protocol/failures.hpp"

namespace tp::scaling {
namespace {

constexpr double kUtilisation = 0.6;  // Of a pool under a steady load.
constexpr double kMargin = 1.25;      // A new size is this much more than the need.
constexpr double kWorthShrinking = 0.75;
constexpr double kPeriodsRemembered = 2.5;
constexpr double kLongestPeriod = 3600;
constexpr size_t kGapsRemembered = 4;
constexpr double kLongestCatchUp = 120;

}  // namespace

Result<> check_limits(const Limits& limits) {
  if (limits.least > limits.most)
    return fail(Code::kInvalid, "--min {} is above --max {}", limits.least, limits.most);
  if (limits.stall_seconds > 0 && limits.hold_seconds > 0) return {};
  return fail(Code::kInvalid, "--target-stall and --hold must be numbers above 0");
}

Result<> check_bears(int helpers, uint32_t failures) {
  if (std::cmp_greater_equal(helpers, domains_to_bear(failures))) return {};
  return fail(Code::kInvalid,
              "bearing {} failures takes at least {} helpers, each in a failure domain of its own, not {}",
              failures, domains_to_bear(failures), helpers);
}

Policy::Policy(const Limits& limits, int size)
    : limits_(limits), size_(std::clamp(size, limits.least, limits.most)) {}

int Policy::advance(const Load& load) {
  // More helpers do not mend a store, and the backlog that follows an outage is no measure of the load.
  if (load.store_trouble) {
    catching_up_ = kLongestCatchUp;
  } else if (holding()) {
    catching_up_ = load.runs.empty() ? 0 : catching_up_ - to_seconds(load.interval);
  } else {
    remember(load);
    forget_old_work();
    decide();
  }
  return size_;
}

void Policy::remember(const Load& load) {
  const double began = now_;
  now_ += to_seconds(load.interval);
  for (const auto& [id, run] : load.runs) {
    const auto [place, is_new] = runs_.try_emplace(id);
    History& history = place->second;
    if (!is_new && began > history.last_active) history.gaps.push_back(began - history.last_active);
    if (history.gaps.size() > kGapsRemembered) history.gaps.pop_front();
    history.last_active = now_;
    history.work.push_back({now_ - run.age_seconds, now_, run.work_seconds, load.queued});
  }
}

// A run's work counts until the run has missed a burst or two. Its rhythm is kept for longer.
void Policy::forget_old_work() {
  for (auto& [id, history] : runs_) {
    const double period = history.gaps.empty() ? 0 : std::ranges::max(history.gaps);
    const double oldest = now_ - std::max(limits_.hold_seconds, kPeriodsRemembered * period);
    while (!history.work.empty() && history.work.front().served < oldest) history.work.pop_front();
  }
  std::erase_if(runs_, [&](const auto& run) {
    return run.second.work.empty() && now_ - run.second.last_active > kLongestPeriod;
  });
}

// The largest work / (kUtilisation * length + stall) over all stretches. Each round finds the stretch that a
// pool of the size so far falls furthest behind in, and takes the size that this stretch needs.
double Policy::need_for(bool only_queued) const {
  std::vector<Work> all;
  for (const auto& [id, history] : runs_) {
    std::ranges::copy_if(history.work, std::back_inserter(all),
                         [&](const Work& work) { return work.queued || !only_queued; });
  }
  std::ranges::sort(all, {}, &Work::arrived);
  for (double need = 0;;) {
    double better = need;
    double began = 0;
    double sum = 0;
    for (const Work& work : all) {
      if (sum == 0 || sum <= need * kUtilisation * (work.arrived - began)) {
        began = work.arrived;
        sum = 0;
      }
      sum += work.seconds;
      better = std::max(better, sum / (kUtilisation * (work.arrived - began) + limits_.stall_seconds));
    }
    if (better <= need * 1.001) return better;
    need = better;
  }
}

// A helper that waits for a slow rank counts as busy too, so only work that queued is a reason to grow.
void Policy::decide() {
  double wanted = size_;
  if (const double pressing = need_for(true); pressing > size_) {
    wanted = pressing * kMargin;
  } else if (now_ - changed_ >= limits_.hold_seconds) {
    if (const double enough = need() * kMargin; enough <= size_ * kWorthShrinking) wanted = enough;
  }
  const int size = static_cast<int>(std::clamp<double>(std::ceil(wanted), limits_.least, limits_.most));
  if (std::exchange(size_, size) != size) changed_ = now_;
}

}  // namespace tp::scaling
