#include "ledger/roster.hpp"

namespace tp {
namespace {

constexpr size_t kMostWriters = 2 * size_t{kMaxBlocksPerStep};
constexpr size_t kMostHandedOver = 16384;
constexpr size_t kMostSlips = 16;

// In a default run, the rank's next program must learn of a dead one.
bool matters_little(const Visit& visit) { return visit.is_dead && (!visit.seat || visit.seat->program == 0); }

}  // namespace

void Roster::count(const Visit& visit, int times) {
  dead_ += visit.is_dead ? times : 0;
  revived_ += visit.was_dead ? times : 0;
  if (visit.is_dead) return;
  const int present = visit.leaving ? 0 : times;
  present_ += present;
  if (!visit.seat) return;
  Crew& crew = crews_[visit.seat->launch];
  crew.present += present;
  crew.halted += visit.leaving || visit.seat->awaited ? times : 0;
  if (crew.present == 0 && crew.halted == 0) crews_.erase(visit.seat->launch);
}

bool Roster::note(Visit visit) {
  if (visit.remark) {
    const bool is_later = remark_ < *visit.remark;
    if (is_later) remark_ = std::move(*visit.remark);
    return is_later;
  }
  if (writers_.size() >= kMostWriters && !writers_.contains(visit.writer)) return false;
  const auto [entry, is_new] = writers_.try_emplace(visit.writer);
  Visit& known = entry->second;
  if (!is_new && visit.serial <= known.serial) return false;
  const bool is_news = is_new || known.is_dead || known.leaving != visit.leaving ||
                       (visit.leaving && (known.seat != visit.seat || known.slip != visit.slip));
  if (!is_new) count(known, -1);
  visits_ += visit.serial - known.serial;
  visit.last.reset();
  visit.was_dead = !visit.is_dead && (visit.was_dead || known.was_dead || known.is_dead);
  known = visit;
  count(visit, 1);
  if (visit.seat && visit.seat->program != 0) {
    const Seat& seat = *visit.seat;
    Program& program = programs_[{seat.launch, seat.rank}][seat.program];
    program.end = std::max(program.end, seat.end);
    // One that connects for each output may be killed between two, when its peers have begun the next.
    // A worker is often ended so when its work is done.
    const bool stays_away = seat.exiting || !seat.returned || seat.is_worker;
    program.processes[visit.writer] = {visit.serial, visit.leaving && stays_away};
  }
  if (visit.leaving && visit.slip) slips_.insert(*visit.slip);
  if (slips_.size() > kMostSlips) slips_.erase(std::prev(slips_.end()));
  return is_news;
}

Forerunners Roster::forerunners_of(uint64_t writer, const Seat& seat) const {
  Forerunners others{writer};
  const auto programs = programs_.find({seat.launch, seat.rank});
  if (seat.program == 0 || programs == programs_.end()) return others;
  for (const auto& [number, program] : programs->second) {
    if (number != seat.program) others = {writer, number, 0, std::max(others.end, program.end)};
  }
  if (others.latest == 0) return others;
  // One that has sent had found those before it in order. One that has not may have been a simulation that
  // failed, or have been refused itself.
  const Program& latest = programs->second.at(others.latest);
  if (latest.end == 0) others.end = kMaxSteps;
  for (const auto& [token, process] : latest.processes) {
    others.visits += process.serial;
    if (!process.is_done) others.end = kMaxSteps;
  }
  return others;
}

Roll Roster::roll(const std::vector<Visit>& visitors) const {
  // If one of the dead was only suspended, so may the others be.
  const uint64_t suspended = revived_ > 0 ? dead_ : 0;
  Roll roll{writers_.size() - dead_ + suspended, present_ + suspended, {slips_.begin(), slips_.end()}};
  roll.visits = visits_;
  for (const Visit& visit : visitors) {
    if (!visit.seat) continue;
    if (const Forerunners others = forerunners_of(visit.writer, *visit.seat); others.latest != 0)
      roll.forerunners.insert(others);
    if (!roll.launches.contains(visit.seat->launch)) roll.launches[visit.seat->launch] = roll_of(*visit.seat);
  }
  return roll;
}

LaunchRoll Roster::roll_of(const Seat& asker) const {
  const auto crew = crews_.find(asker.launch);
  if (crew == crews_.end()) return {};
  LaunchRoll roll{.present = crew->second.present};
  if (crew->second.halted < asker.ranks) return roll;

  struct Rank {
    StepIndex end = 0;
    bool is_present = false;
    bool has_returned = false;
    bool has_exited = false;
  };
  std::map<uint32_t, Rank> ranks;
  std::set<std::optional<StepIndex>> awaited;
  bool has_several_processes = false;  // Then a rank that has exited may start another.
  for (const auto& [writer, visit] : writers_) {
    if (!visit.seat || visit.seat->launch != asker.launch || visit.is_dead) continue;
    const auto [known, is_first] = ranks.try_emplace(visit.seat->rank);
    Rank& rank = known->second;
    rank = {std::max(rank.end, visit.seat->end), rank.is_present || !visit.leaving,
            visit.seat->returned || !is_first, visit.seat->exiting};
    has_several_processes |= !is_first || visit.seat->is_worker != asker.is_worker;
    if (!visit.leaving) awaited.insert(visit.seat->awaited);
  }
  if (ranks.size() != asker.ranks) return roll;
  roll.is_whole = true;
  // A rank that has left may connect again for its next output, unless it has exited. One that has come back
  // before may even add to its latest step.
  StepIndex end = 0;
  StepIndex done_before = kMaxSteps;
  for (const auto& [number, rank] : ranks) {
    end = std::max(end, rank.end);
    if (rank.is_present || (rank.has_exited && !has_several_processes)) continue;
    done_before = std::min(done_before, rank.end - (rank.has_returned && rank.end > 0 ? 1 : 0));
  }
  if (awaited.size() == 1 && *awaited.begin() < done_before) roll.awaited = *awaited.begin();
  if (roll.present == 0) roll.abandoned_before = std::min(end, done_before);
  return roll;
}

std::vector<Visit> Roster::visits() const {
  std::vector<Visit> visits;
  if (!remark_.message.empty()) visits.push_back({.remark = remark_});
  for (const bool has_gone : {false, true}) {
    for (const auto& [writer, visit] : writers_) {
      if ((visit.leaving || matters_little(visit)) == has_gone && visits.size() < kMostHandedOver)
        visits.push_back(visit);
    }
  }
  return visits;
}

std::vector<Visit> keep_while_idle(std::vector<Visit> visits) {
  std::erase_if(visits, matters_little);
  for (Visit& visit : visits) {
    visit.is_dead = !visit.leaving;
    visit.was_dead = false;
  }
  return visits;
}

}  // namespace tp
