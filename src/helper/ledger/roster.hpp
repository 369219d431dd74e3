// Which processes have a run open, who holds its seats, and the latest remarks on steps. The order of the
// visits makes no difference, so rosters are merged by noting each other's. No I/O.
#pragma once

#include <map>
#include <set>

#include "common/protocol/check.hpp"

namespace tp {

class Roster {
 public:
  // True if the visit must outlast a crash: it changes more than a serial number. It keeps no run's last
  // step.
  bool note(Visit visit);
  // It covers the seats of these visitors.
  [[nodiscard]] Roll roll(const std::vector<Visit>& visitors) const;
  [[nodiscard]] const std::set<StepRemark>& remarks() const { return remarks_; }
  [[nodiscard]] size_t size() const { return writers_.size(); }
  // For a handover. A very large roster leaves out some that have left and tell nothing of a seat.
  [[nodiscard]] std::vector<Visit> visits() const;

 private:
  void count(const Visit& visit, int times);
  void note_earlier_programs(uint32_t seat, uint32_t count);
  [[nodiscard]] bool has_claim(const Seat& seat) const;

  std::map<uint64_t, Visit> writers_;
  std::set<StepRemark> remarks_;
  std::set<uint64_t> launches_;
  uint64_t present_ = 0;
  uint64_t visits_ = 0;
  uint32_t seats_ = 0;
  // Two programs have asked for one seat, so one that cannot count its earlier programs may be a second too.
  bool is_contested_ = false;
  std::map<uint32_t, std::set<uint64_t>> claims_;        // All who have asked for each seat.
  std::map<uint32_t, int> done_;                         // How many visits say so of each seat.
  std::map<uint32_t, uint32_t> least_earlier_programs_;  // By seat.
  std::map<uint32_t, int> earlier_programs_;             // How many seats have each such number.
};

// What an idle run keeps of its visits. Nobody has it open.
std::vector<Visit> keep_while_idle(std::vector<Visit> visits);

}  // namespace tp
