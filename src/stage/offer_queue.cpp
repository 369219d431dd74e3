#include "stage/offer_queue.hpp"

#include "base/digest.hpp"

namespace tp {
namespace {

constexpr Duration kHistoryStep = 100ms;
constexpr size_t kHistoryLength = 1200;
constexpr size_t kFarthestLook = 256;
constexpr Duration kRest = 500ms;
constexpr Duration kSkew =
    500ms;  // Runs that arrive within this of a burst's start count as having come together.

// Between 1 and 1.5. It sets runs of one size further apart than the jitter of their arrival does.
double tie_breaker(const RunId& run) {
  constexpr uint64_t kSteps = 1U << 20;
  return 1 + 0.5 * static_cast<double>(checksum(bytes_of(to_string(run))) % kSteps) / kSteps;
}

}  // namespace

void OfferQueue::add(const RunId& run, double step_bytes, const Entry& entry, Instant now) {
  if (empty() && !history_.empty() && now - history_.back().first > kRest)
    *this = {};  // Each burst starts level.
  Lane& lane = lanes_[run];
  if (!lane.step) lane.step_cost = step_bytes * tie_breaker(run);
  waiting_.erase({lane.finish, run});
  lane.entries.insert(entry);
  lane.bytes += entry.bytes;
  bytes_ += entry.bytes;
  schedule(run, lane);
}

void OfferQueue::remove(const RunId& run, const Entry& entry) {
  Lane& lane = lanes_.at(run);
  waiting_.erase({lane.finish, run});
  lane.entries.erase(entry);
  lane.bytes -= entry.bytes;
  bytes_ -= entry.bytes;
  schedule(run, lane);
}

void OfferQueue::schedule(const RunId& run, Lane& lane) {
  summed_ = false;
  if (lane.entries.empty()) return;
  const StepIndex step = lane.entries.begin()->step;
  if (!lane.step || step > *lane.step) {
    lane.step = step;
    lane.start = std::max(virtual_time_at(lane.entries.begin()->since - kSkew), lane.finish);
    lane.finish = lane.start + lane.step_cost;
  }
  waiting_.emplace(lane.finish, run);
}

double OfferQueue::virtual_time_at(Instant when) const {
  const auto next = std::ranges::lower_bound(history_, when, {}, &std::pair<Instant, double>::first);
  return next == history_.end() ? virtual_time_ : next->second;
}

void OfferQueue::charge(const RunId& run, double bytes, Instant now) {
  if (history_.empty() || now - history_.back().first >= kHistoryStep)
    history_.emplace_back(now, virtual_time_);
  if (history_.size() > kHistoryLength) history_.pop_front();
  const auto sharing = static_cast<double>(std::max<size_t>(waiting_.size(), 1));
  // One helper sees only part of a step, so time is kept inside the first half of the turn that is being
  // served.
  const Lane& lane = lanes_.at(run);
  virtual_time_ = std::max(virtual_time_, std::clamp(virtual_time_ + bytes / sharing, lane.start,
                                                     lane.start + lane.step_cost / 2));
}

const OfferQueue::Entry* OfferQueue::first(const std::function<bool(const Entry&)>& ready) const {
  size_t looked = 0;
  for (const auto& [finish, run] : waiting_) {
    for (const Entry& entry : lanes_.at(run).entries) {
      if (ready(entry)) return &entry;
      if (++looked == kFarthestLook) return nullptr;
    }
  }
  return nullptr;
}

uint64_t OfferQueue::bytes_ahead(const RunId& run) {
  if (!std::exchange(summed_, true)) {
    uint64_t bytes = 0;
    for (const auto& [finish, other] : waiting_) {
      Lane& lane = lanes_.at(other);
      lane.bytes_ahead = bytes += lane.bytes;
    }
  }
  return lanes_.at(run).bytes_ahead;
}

}  // namespace tp
