#include "helper/bursts.hpp"

#include <algorithm>
#include <map>

#include "protocol/patience.hpp"

namespace tp {
namespace {

constexpr size_t kMostRemembered = 1024;
constexpr StepIndex kStepsJudged = 2;

// A helper's other groups are a sample of the other runs. If it can expect none, they may all be aligned.
uint64_t whole_burst(const Bursts::Step& step, uint64_t company, uint64_t open) {
  if (2 * open < 3 * step.stands_for) return open;
  const double part = static_cast<double>(company) / static_cast<double>(open - step.stands_for);
  return step.blocks + static_cast<uint64_t>(std::min(part, 1.0) * static_cast<double>(open - step.blocks));
}

}  // namespace

std::optional<uint64_t> Bursts::note(Step step, uint64_t open, size_t machines) {
  const auto known = std::ranges::find_if(
      seen_, [&](const Seen& seen) { return seen.step.index == step.index && seen.step.run == step.run; });
  if (known != seen_.end()) {
    known->step.due = std::min(known->step.due, step.due);  // The first may have been a straggler.
    return known->burst;
  }
  const std::optional<uint64_t> burst = recall(step.run, step.index, open, machines);
  std::erase_if(seen_, [&](const Seen& seen) {  // Or a quick run would push the others out.
    return seen.step.index + 2 * kStepsJudged < step.index && seen.step.run == step.run;
  });
  if (seen_.size() == kMostRemembered) seen_.pop_back();
  seen_.push_front({std::move(step), burst});
  return burst;
}

std::optional<uint64_t> Bursts::recall(const RunId& run, StepIndex index, uint64_t open,
                                       size_t machines) const {
  std::optional<uint64_t> most;
  for (const auto& [step, burst] : seen_) {
    if (step.index < index && index - step.index <= kStepsJudged && step.run == run)
      most = std::max(most.value_or(0), whole_burst(step, company_of(step, machines), open));
  }
  return most;
}

uint64_t Bursts::company_of(const Step& step, size_t machines) const {
  std::multimap<Instant, uint64_t> by_time;
  for (const Seen& seen : seen_) by_time.emplace(seen.step.due, seen.step.stands_for);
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
  return burst - step.stands_for;
}

}  // namespace tp
