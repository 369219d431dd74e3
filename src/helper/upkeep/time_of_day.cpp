#include "helper/upkeep/time_of_day.hpp"

#include <algorithm>

#include "common/store/store_clock.hpp"

namespace tp::upkeep {

TimeOfDay agree_on_time(std::vector<int64_t> readings) {
  std::ranges::sort(readings);
  return {readings[(readings.size() - 1) / 2], readings[readings.size() / 2], readings.size()};
}

Result<TimeOfDay> with_a_second_clock(Store& store, const TimeOfDay& time) {
  constexpr int64_t kCoarsestTickMs = 2000;  // Stores tell whole seconds, and are asked a little later.
  if (time.clocks > 1) return time;
  return read_store_clock(store).map([&](std::optional<int64_t> stores) {
    if (!stores) return time;
    const int64_t own = time.earliest_unix_ms;
    return agree_on_time({own, std::clamp(own, *stores - kCoarsestTickMs, *stores + kCoarsestTickMs)});
  });
}

}  // namespace tp::upkeep
