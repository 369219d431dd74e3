#include "helper/stage/fair_queue.hpp"

#include "common/protocol/send.hpp"
#include "common/protocol/tuning.hpp"

namespace tp {
namespace {

// Between 1 and 1.5. It sets runs of one size further apart than the jitter of their arrival does.
double tie_breaker(const RunId& run) {
  constexpr uint64_t kSteps = 1U << 20;
  return 1 + 0.5 * static_cast<double>(checksum(bytes_of(to_string(run))) % kSteps) / kSteps;
}

}  // namespace

void VirtualClock::advance(double bytes, size_t sharing, double start, double cost, Instant now) {
  if (history_.empty() || now - history_.back().first >= kLongestHold) history_.emplace_back(now, time_);
  if (now - history_.front().first > kLongestRest) history_.pop_front();
  const double each = bytes / static_cast<double>(std::max<size_t>(sharing, 1));
  // One helper sees only part of a step, so time is kept inside the first half of the stint that is being
  // served.
  time_ = std::max(time_, std::clamp(time_ + each, start, start + cost / 2));
}

double VirtualClock::start_for(Instant first_attempt) const {
  const auto next =
      std::ranges::lower_bound(history_, first_attempt - kMostLate, {}, &std::pair<Instant, double>::first);
  return next == history_.end() ? time_ : next->second;
}

bool VirtualClock::is_idle(Instant now) const {
  return !history_.empty() && now - history_.back().first > kIdleTime;
}

void FairQueue::add(const RunId& run, double step_bytes, const Entry& entry, Instant now) {
  if (empty() && clock_.is_idle(now)) *this = {};
  Lane& lane = lanes_[run];
  if (!lane.step) lane.step_cost = step_bytes * tie_breaker(run);
  waiting_.erase({lane.finish, run});
  lane.entries.insert(entry);
  schedule(run, lane);
}

void FairQueue::remove(const RunId& run, const Entry& entry) {
  Lane& lane = lanes_.at(run);
  waiting_.erase({lane.finish, run});
  lane.entries.erase(entry);
  schedule(run, lane);
}

void FairQueue::schedule(const RunId& run, Lane& lane) {
  if (lane.entries.empty()) return;
  const StepIndex step = lane.entries.begin()->step;
  if (!lane.step || step > *lane.step) {
    lane.step = step;
    lane.start = std::max(clock_.start_for(lane.entries.begin()->since), lane.finish);
    lane.finish = lane.start + lane.step_cost;
  }
  waiting_.emplace(lane.finish, run);
}

void FairQueue::charge(const RunId& run, double bytes, Instant now) {
  const Lane& lane = lanes_.at(run);
  clock_.advance(bytes, waiting_.size(), lane.start, lane.step_cost, now);
}

FairQueue::Stint FairQueue::stint_of(const RunId& run) const {
  const Lane& lane = lanes_.at(run);
  return {*lane.step, lane.entries.begin()->since, lane.step_cost};
}

const FairQueue::Entry* FairQueue::first(const std::function<bool(const Entry&)>& ready) const {
  size_t looked = 0;
  for (const auto& [finish, run] : waiting_) {
    for (const Entry& entry : lanes_.at(run).entries) {
      if (ready(entry)) return &entry;
      if (++looked == kMaxBatchBlocks) return nullptr;
    }
  }
  return nullptr;
}

}  // namespace tp
