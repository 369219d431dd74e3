#include "helper/bursts.hpp"

#include <algorithm>
#include <map>

#include "protocol/patience.hpp"

namespace tp {
namespace {

constexpr size_t kMostRemembered = 1024;
constexpr int kStepsJudged = 2;

}  // namespace

std::optional<uint64_t> Bursts::note(Step step, size_t machines) {
  const auto known = std::ranges::find_if(
      seen_, [&](const Seen& seen) { return seen.step.index == step.index && seen.step.run == step.run; });
  if (known != seen_.end()) {
    known->step.due = std::min(known->step.due, step.due);  // The first may have been a straggler.
    return known->burst;
  }
  const std::optional<uint64_t> burst = judge(step.run, machines);
  if (seen_.size() == kMostRemembered) seen_.pop_back();
  seen_.push_front({std::move(step), burst});
  return burst;
}

std::optional<uint64_t> Bursts::judge(const RunId& run, size_t machines) const {
  std::optional<uint64_t> most;
  int judged = 0;
  for (auto seen = seen_.begin(); seen != seen_.end() && judged < kStepsJudged; ++seen) {
    if (seen->step.run != run) continue;
    ++judged;
    most = std::max(most.value_or(0), burst_around(seen->step, machines));
  }
  return most;
}

uint64_t Bursts::burst_around(const Step& step, size_t machines) const {
  std::multimap<Instant, uint64_t> by_time;
  for (const Seen& seen : seen_) by_time.emplace(seen.step.due, seen.step.blocks);
  Instant began = by_time.begin()->first;
  uint64_t burst = 0;
  for (const auto& [due, blocks] : by_time) {
    if (due > began + links_need(burst, machines)) {
      if (due > step.due) break;
      began = due;
      burst = 0;
    }
    burst += blocks;
  }
  return burst;
}

}  // namespace tp
