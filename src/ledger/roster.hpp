// Which processes have a run open, and what those that left have said. The order of the visits makes no
// difference, so rosters are merged by noting each other's. No I/O.
#pragma once

#include <map>
#include <set>

#include "protocol/check.hpp"

namespace tp {

class Roster {
 public:
  // True if the visit must outlast a crash: a writer has come or left. It keeps no run's last step.
  bool note(Visit visit);
  // It covers the launches of these visitors.
  [[nodiscard]] Roll roll(const std::vector<Visit>& visitors) const;
  [[nodiscard]] const StepRemark& remark() const { return remark_; }  // The latest.
  // For a handover. They are too few to hold it up, so a very large roster loses some, departed writers
  // first.
  [[nodiscard]] std::vector<Visit> visits() const;

 private:
  struct Crew {
    uint64_t present = 0;
    uint64_t halted = 0;  // Have left, or await a step.
  };

  struct Process {
    uint64_t serial = 0;
    bool is_done = false;  // Or else it may have crashed in any later step.
  };
  struct Program {
    StepIndex end = 0;
    std::map<uint64_t, Process> processes;  // By writer.
  };

  void count(const Visit& visit, int times);
  [[nodiscard]] Forerunners forerunners_of(uint64_t writer, const Seat& seat) const;
  [[nodiscard]] LaunchRoll roll_of(const Seat& asker) const;

  std::map<uint64_t, Visit> writers_;
  StepRemark remark_;
  uint64_t present_ = 0;
  uint64_t dead_ = 0;
  uint64_t revived_ = 0;
  uint64_t visits_ = 0;
  std::map<uint64_t, Crew> crews_;                                                 // By launch.
  std::set<StepSlot> slips_;                                                       // The first few.
  std::map<std::pair<uint64_t, uint32_t>, std::map<uint64_t, Program>> programs_;  // By launch and rank.
};

// What an idle run keeps of its visits. Whoever has not left it is taken for dead.
std::vector<Visit> keep_while_idle(std::vector<Visit> visits);

}  // namespace tp
