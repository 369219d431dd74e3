#include "stage/fair_queue.hpp"

#include "protocol/send.hpp"
#include "protocol/tuning.hpp"

namespace tp {
namespace {

// Between 1 and 1.5. It sets runs of one size further apart than the jitter of their arrival does.
double tie_breaker(const RunId& run) {
  constexpr uint64_t kSteps = 1U << 20;
  return 1 + 0.5 * static_cast<double>(checksum(bytes_of(to_string(run))) % kSteps) / kSteps;
}

}  // namespace

void FairQueue::add(const RunId& run, double step_bytes, const Entry& entry, Instant now) {
  if (empty() && !history_.empty() && now - history_.back().first > kIdleTime)
    *this = {};  // Each burst starts level.
  Lane& lane = lanes_[run];
  if (!lane.step) lane.step_cost = step_bytes * tie_breaker(run);
  waiting_.erase({lane.finish, run});
  lane.entries.insert(entry);
  bytes_ += entry.bytes;
  schedule(run, lane);
}

void FairQueue::remove(const RunId& run, const Entry& entry) {
  Lane& lane = lanes_.at(run);
  waiting_.erase({lane.finish, run});
  lane.entries.erase(entry);
  bytes_ -= entry.bytes;
  schedule(run, lane);
}

void FairQueue::schedule(const RunId& run, Lane& lane) {
  if (lane.entries.empty()) return;
  const StepIndex step = lane.entries.begin()->step;
  if (!lane.step || step > *lane.step) {
    lane.step = step;
    lane.start = std::max(virtual_time_at(lane.entries.begin()->since - kMostLate), lane.finish);
    lane.finish = lane.start + lane.step_cost;
  }
  waiting_.emplace(lane.finish, run);
}

double FairQueue::virtual_time_at(Instant when) const {
  const auto next = std::ranges::lower_bound(history_, when, {}, &std::pair<Instant, double>::first);
  return next == history_.end() ? virtual_time_ : next->second;
}

void FairQueue::charge(const RunId& run, double bytes, Instant now) {
  if (history_.empty() || now - history_.back().first >= kLongestHold)
    history_.emplace_back(now, virtual_time_);
  if (now - history_.front().first > kLongestRest) history_.pop_front();
  const auto sharing = static_cast<double>(std::max<size_t>(waiting_.size(), 1));
  // One helper sees only part of a step, so time is kept inside the first half of the turn that is being
  // served.
  const Lane& lane = lanes_.at(run);
  virtual_time_ = std::max(virtual_time_, std::clamp(virtual_time_ + bytes / sharing, lane.start,
                                                     lane.start + lane.step_cost / 2));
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
