#include "helper/roster.hpp"

namespace tp {
namespace {

constexpr size_t kMostWriters = 2 * size_t{kMaxBlocksPerStep};
constexpr size_t kMostSlips = 16;

// Ranks that connect for each output are all away between two outputs, and not in step. Of them it is only
// known that each is done with the steps before its latest.
StepIndex abandoned_before(const std::map<uint32_t, Seat>& seats) {
  StepIndex least = kMaxSteps;
  StepIndex most = 0;
  bool returned = false;
  for (const auto& [rank, seat] : seats) {
    least = std::min(least, seat.end);
    most = std::max(most, seat.end);
    returned |= seat.returned;
  }
  return returned ? std::max<StepIndex>(least, 1) - 1 : most;
}

}  // namespace

void Roster::note(const Visit& visit) {
  if (writers_.size() >= kMostWriters && !writers_.contains(visit.writer)) return;
  Writer& writer = writers_[visit.writer];
  if (visit.serial <= writer.serial) return;
  present_ = present_ - (writer.present ? 1 : 0) + (visit.leaving ? 0 : 1);
  writer = {visit.serial, !visit.leaving};
  if (visit.seat && visit.seat->rank < std::min<size_t>(visit.seat->ranks, kMostWriters)) {
    vacated_.erase(visit.seat->rank);
    if (visit.leaving) vacated_.emplace(visit.seat->rank, *visit.seat);
  }
  if (visit.leaving && visit.slip) slips_.insert(*visit.slip);
  if (slips_.size() > kMostSlips) slips_.erase(std::prev(slips_.end()));
}

Roll Roster::roll() const {
  Roll roll{writers_.size(), present_, 0, {slips_.begin(), slips_.end()}};
  if (present_ == 0 && !vacated_.empty() && vacated_.size() == vacated_.begin()->second.ranks)
    roll.abandoned_before = abandoned_before(vacated_);
  return roll;
}

}  // namespace tp
