#include "helper/ledger/roster.hpp"

namespace tp {
namespace {

constexpr size_t kMostRemarks = 16;  // Each goes into every answer to a writer.
// Past these two, only visits that tell of a seat are kept.
constexpr size_t kMostWriters = 2 * size_t{kMaxBlocksPerStep};
constexpr size_t kMostHandedOver = 32'768;
constexpr size_t kMostVisits = 2 * kMostWriters;

}  // namespace

void Roster::count(const Visit& visit, int times) {
  if (!visit.leaving) present_ += times;
  if (!visit.seat || !visit.seat->is_done) return;
  if ((done_[visit.seat->number] += times) == 0) done_.erase(visit.seat->number);
}

bool Roster::has_claim(const Seat& seat) const {
  const auto claims = claims_.find(seat.number);
  return claims != claims_.end() && claims->second.contains(seat.holder);
}

// A seat's later programs are refused for the seat alone, and so do not count.
void Roster::note_earlier_programs(uint32_t seat, uint32_t count) {
  const auto [least, is_new] = least_earlier_programs_.try_emplace(seat, count);
  if (!is_new && --earlier_programs_[least->second] == 0) earlier_programs_.erase(least->second);
  least->second = std::min(least->second, count);
  ++earlier_programs_[least->second];
}

bool Roster::note(Visit visit) {
  if (visit.remark) {
    if (remarks_.size() == kMostRemarks && *visit.remark < *remarks_.begin()) return false;
    const bool is_new = remarks_.insert(std::move(*visit.remark)).second;
    if (remarks_.size() > kMostRemarks) remarks_.erase(remarks_.begin());
    return is_new;
  }
  if (visit.writer == 0 && visit.launch != 0) return false;
  const size_t limit = visit.seat && !has_claim(*visit.seat) ? kMostVisits : kMostWriters;
  if (writers_.size() >= limit && !writers_.contains(visit.writer)) return false;
  const auto [entry, is_new] = writers_.try_emplace(visit.writer);
  Visit& known = entry->second;
  if (!is_new && visit.serial <= known.serial) return false;
  if (!visit.seat) visit.seat = known.seat;  // A process may also open its own run by name.
  const bool is_news = is_new || known.leaving != visit.leaving || known.seat != visit.seat;
  if (!is_new) count(known, -1);
  visits_ += visit.serial - known.serial;
  visit.last.reset();
  known = visit;
  count(visit, 1);
  if (visit.launch != 0) launches_.insert(visit.launch);
  if (visit.seat) {
    seats_ = std::max(seats_, visit.seat->count);
    std::set<uint64_t>& holders = claims_[visit.seat->number];
    holders.insert(visit.seat->holder);
    is_contested_ |= holders.size() > 1;
    if (visit.seat->earlier_programs)
      note_earlier_programs(visit.seat->number, *visit.seat->earlier_programs);
  }
  return is_news;
}

Roll Roster::roll(const std::vector<Visit>& visitors) const {
  Roll roll{.present = present_,
            .is_over = seats_ > 0 && done_.size() == seats_ && present_ == 0,
            .visits = visits_,
            .held = claims_.size() - done_.size()};
  for (const Visit& visit : visitors) {
    if (visit.writer == 0 && launches_.contains(visit.launch)) roll.launches.insert(visit.launch);
    if (!visit.seat) continue;
    const auto claims = claims_.find(visit.seat->number);
    const bool has_rival = claims != claims_.end() && claims->second != std::set{visit.seat->holder};
    const bool may_be_second = is_contested_ && !visit.seat->earlier_programs;
    if (has_rival || may_be_second || earlier_programs_.size() > 1) roll.contested.insert(visit.seat->number);
  }
  return roll;
}

std::vector<Visit> Roster::visits() const {
  std::vector<Visit> visits;
  visits.reserve(remarks_.size());
  for (const StepRemark& remark : remarks_) visits.push_back({.remark = remark});
  std::vector<const Visit*> others;
  std::set<std::pair<uint32_t, uint64_t>> claims;
  for (const auto& [writer, visit] : writers_) {
    const bool tells_of_seat =
        visit.seat && (claims.emplace(visit.seat->number, visit.seat->holder).second || visit.seat->is_done);
    if (tells_of_seat || !visit.leaving) {
      visits.push_back(visit);
    } else {
      others.push_back(&visit);
    }
  }
  others.resize(std::min(others.size(), kMostHandedOver - std::min(kMostHandedOver, visits.size())));
  for (const Visit* visit : others) visits.push_back(*visit);
  return visits;
}

std::vector<Visit> keep_while_idle(std::vector<Visit> visits) {
  std::erase_if(visits, [](const Visit& visit) { return !visit.seat && !visit.remark; });
  for (Visit& visit : visits) visit.leaving = true;
  return visits;
}

}  // namespace tp
