// The time of day by several machines' clocks, of which any one may be wrong.
#pragma once

#include "common/base/serial.hpp"
#include "common/env/address.hpp"
#include "common/store/store.hpp"

namespace tp::upkeep {

// Time that only one machine's time of day shows. Both are in milliseconds.
struct ClockGap {
  int64_t end = 0;  // As a date.
  int64_t length = 0;
  bool ends_once_synchronised = false;  // Nothing shows that the clock was wrong before it.
  bool operator==(const ClockGap&) const = default;
  MSGPACK_DEFINE(end, length, ends_once_synchronised)
};

// A step is dated by the latest, and its age is taken by the earliest.
struct TimeOfDay {
  int64_t earliest_unix_ms = 0;
  int64_t latest_unix_ms = 0;
  size_t clocks = 1;              // Of different machines.
  bool is_of_local_pool = false;  // No other machine can be in it, so this one has dated all its steps.
  std::vector<ClockGap> gaps;

  // The date from which to take the age of what has that one.
  [[nodiscard]] int64_t past_gaps(int64_t unix_ms) const;
};

constexpr int64_t kCoarsestTickMs = 2000;  // Stores tell whole seconds, and are asked a little later.

// The middle one or two of the readings. There is at least one, and each is from another machine.
TimeOfDay agree_on_time(std::vector<int64_t> readings);

inline bool is_local_pool_at(const Address& helper) { return host_of(helper).starts_with("127."); }

// If one clock stands alone, the store's is the second. If it tells none, and other machines may have dated
// its steps, no clock counts and no step has any age. Otherwise it finds the gaps of lone_clock.hpp. Blocks.
Result<TimeOfDay> with_a_second_clock(Store& store, const TimeOfDay& time);

}  // namespace tp::upkeep
