// Which processes have a run open, and what those that left have said. No I/O.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "protocol/check.hpp"

namespace tp {

class Roster {
 public:
  void note(const Visit& visit);
  [[nodiscard]] Roll roll() const;

 private:
  struct Writer {
    uint64_t serial = 0;
    bool present = false;
  };

  std::unordered_map<uint64_t, Writer> writers_;
  uint64_t present_ = 0;
  std::map<uint32_t, Seat> vacated_;  // By rank.
  std::set<StepSlot> slips_;          // The first few.
};

}  // namespace tp
