#include "helper/bursts.hpp"

#include <algorithm>
#include <map>

namespace tp {
namespace {

constexpr size_t kMostRemembered = 1024;
constexpr int kStepsJudged = 2;

}  // namespace

std::optional<uint8_t> Bursts::note(Step step) {
  const auto known = std::ranges::find_if(
      seen_, [&](const Seen& seen) { return seen.step.index == step.index && seen.step.run == step.run; });
  if (known != seen_.end()) {
    known->step.due = std::min(known->step.due, step.due);  // The first may have been a straggler.
    return known->percent;
  }
  const std::optional<uint8_t> percent = judge(step.run);
  if (seen_.size() == kMostRemembered) seen_.pop_back();
  seen_.push_front({std::move(step), percent});
  return percent;
}

std::optional<uint8_t> Bursts::judge(const RunId& run) const {
  std::optional<uint8_t> most;
  int judged = 0;
  for (auto seen = seen_.begin(); seen != seen_.end() && judged < kStepsJudged; ++seen) {
    if (seen->step.run != run) continue;
    ++judged;
    const Duration all = std::max<Duration>(seen->step.of_all, 1ms);
    const auto percent = static_cast<uint8_t>(100 * std::min(burst_around(seen->step), all) / all);
    most = std::max(most.value_or(0), percent);
  }
  return most;
}

Duration Bursts::burst_around(const Step& step) const {
  std::multimap<Instant, Duration> needs;
  for (const Seen& seen : seen_) needs.emplace(seen.step.due, seen.step.need);
  Instant began = needs.begin()->first;
  Instant ends = began;
  for (const auto& [due, need] : needs) {
    if (due > ends) {
      if (due > step.due) break;
      began = ends = due;
    }
    ends += need;
  }
  return ends - began;
}

}  // namespace tp
