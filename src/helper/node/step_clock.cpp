#include "helper/node/step_clock.hpp"

namespace tp {

StepClock::StepClock(const StepAges& ages, Instant now) : run_(ages.run), fill_(ages.fill_ms * 1ms) {
  if (ages.quiet_ms) last_block_ = now - *ages.quiet_ms * 1ms;
  for (const StepAges::Step& step : ages.steps)
    steps_[step.index] = {now - step.first_ms * 1ms, now - step.last_ms * 1ms};
}

bool StepClock::note(StepIndex step, size_t blocks, bool complete, Instant now) {
  if (step < published_ || blocks == 0) return false;
  Step& known = steps_.try_emplace(step, Step{now, now}).first->second;
  known.complete = known.complete || complete;
  if (std::exchange(known.blocks, blocks) >= blocks) return false;
  last_block_ = known.last = now;
  known.timing = Timing::kSeen;
  return true;
}

void StepClock::take_over(StepIndex step, size_t blocks, bool complete, Instant now) {
  steps_[step] = {now, now, blocks, complete, Timing::kUnknown};
}

// A former member may have missed a step's last blocks, so the latest time counts.
void StepClock::inherit(const StepClock& former) {
  last_block_ = std::max(last_block_, former.last_block_);
  if (fill_ == 0s) fill_ = former.fill_;
  for (const auto& [index, theirs] : former.steps_) {
    const auto found = steps_.find(index);
    if (found == steps_.end() || theirs.timing == Timing::kUnknown) continue;
    Step& mine = found->second;
    mine.first = std::min(mine.first, theirs.first);
    if (mine.timing == Timing::kSeen) continue;
    mine.last = mine.timing == Timing::kUnknown ? theirs.last : std::max(mine.last, theirs.last);
    mine.timing = Timing::kInherited;
  }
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
    if (backlog.complete_steps++ == 0) backlog.untimed = step.timing == Timing::kUnknown;
    backlog.complete_ms = std::max(backlog.complete_ms, to_ms(now - step.last));
  }
  if (steps_.empty()) return backlog;
  backlog.untimed = backlog.untimed || steps_.begin()->second.timing == Timing::kUnknown;
  backlog.lacking_ms = gap(now).value_or(StepGap()).lacking_ms;
  return backlog;
}

std::optional<StepGap> StepClock::gap(Instant now) const {
  if (steps_.empty()) return StepGap{published_};
  const auto& [index, oldest] = *steps_.begin();
  if (index == published_ && oldest.complete) return std::nullopt;
  return StepGap{published_, to_ms(now - (index == published_ ? oldest.last : oldest.first)),
                 steps_.rbegin()->first};
}

StepAges StepClock::ages(Instant now) const {
  constexpr size_t kMostSteps = 4096;
  StepAges ages{.run = run_, .fill_ms = to_ms(fill_)};
  if (last_block_) ages.quiet_ms = to_ms(now - *last_block_);
  for (const auto& [index, step] : steps_) {
    if (ages.steps.size() == kMostSteps) break;
    if (step.timing != Timing::kUnknown)
      ages.steps.push_back({index, to_ms(now - step.first), to_ms(now - step.last)});
  }
  return ages;
}

}  // namespace tp
