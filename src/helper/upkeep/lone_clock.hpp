// Where one machine's clock stands alone, its time of day shows no age: a clock that is a year ahead looks
// like a year that has passed. But the machine's uptime measures time, whatever the clock says. So the store
// keeps the last reading of both, and the gaps in which the date advanced by more than was measured. Those
// do not count towards a step's age.
//
//   .pools/clock   LoneClock
#pragma once

#include "helper/upkeep/time_of_day.hpp"

namespace tp::upkeep {

struct ClockReading {
  std::string host;
  std::string boot;  // The kernel draws it at each start.
  int64_t uptime_ms = 0;
  int64_t unix_ms = 0;
  bool is_synchronised = false;  // With a time server, says the kernel.
  MSGPACK_DEFINE(host, boot, uptime_ms, unix_ms, is_synchronised)
};

struct LoneClock {
  ClockReading last;
  std::vector<ClockGap> gaps;
  MSGPACK_DEFINE(last, gaps)
};

// No I/O. With no `clock`, nothing before this reading was measured.
LoneClock after_reading(const std::optional<LoneClock>& clock, const ClockReading& now);

// Reads this machine's clock, brings the store's file up to date, and returns its gaps. Blocks.
Result<std::vector<ClockGap>> find_clock_gaps(Store& store);

}  // namespace tp::upkeep
