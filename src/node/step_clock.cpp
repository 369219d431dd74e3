#include "node/step_clock.hpp"

namespace tp {

void StepClock::note(StepIndex step, size_t blocks, bool complete, Instant now) {
  if (step < published_ || blocks == 0) return;
  Step& known = steps_.try_emplace(step, Step{now, now}).first->second;
  known.complete = known.complete || complete;
  if (std::exchange(known.blocks, blocks) < blocks) last_block_ = known.last = now;
}

void StepClock::found_complete(StepIndex step) {
  if (const auto known = steps_.find(step); known != steps_.end()) known->second.complete = true;
}

void StepClock::advance(StepIndex published) {
  published_ = published;
  for (auto step = steps_.begin(); step != steps_.end() && step->first < published; step = steps_.erase(step))
    fill_ = step->second.last - step->second.first;
}

Duration StepClock::since_last_block(StepIndex step, Instant now) const {
  const auto known = steps_.find(step);
  return known == steps_.end() ? 0s : now - known->second.last;
}

RunBacklog StepClock::backlog(Instant now) const {
  RunBacklog backlog{.run = run_, .published = published_, .fill_ms = to_ms(fill_)};
  if (last_block_) backlog.quiet_ms = to_ms(now - *last_block_);
  for (const auto& [index, step] : steps_) {
    if (!step.complete) continue;
    ++backlog.complete_steps;
    backlog.complete_ms = std::max(backlog.complete_ms, to_ms(now - step.last));
  }
  if (steps_.empty()) return backlog;
  const auto& [index, oldest] = *steps_.begin();
  if (index != published_) backlog.lacking_ms = to_ms(now - oldest.first);
  if (index == published_ && !oldest.complete) backlog.lacking_ms = to_ms(now - oldest.last);
  return backlog;
}

}  // namespace tp
