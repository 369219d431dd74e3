#include "helper/upkeep/time_of_day.hpp"

#include <algorithm>

#include "common/store/store_clock.hpp"

namespace tp::upkeep {

TimeOfDay agree_on_time(std::vector<int64_t> readings) {
  std::ranges::sort(readings);
  return {readings[(readings.size() - 1) / 2], readings[readings.size() / 2], readings.size()};
}

Result<TimeOfDay> with_a_second_clock(Store& store, const TimeOfDay& time) {
  if (time.clocks > 1) return time;
  return read_store_clock(store).map([&](const StoreClock& clock) {
    const std::optional<int64_t> stores = clock.unix_ms;
    if (!stores && clock.is_shared_folder && !time.is_of_local_pool)
      return TimeOfDay{0, time.latest_unix_ms, 0};
    if (!stores) return time;
    return TimeOfDay{std::min(time.earliest_unix_ms, *stores + kCoarsestTickMs),
                     std::max(time.latest_unix_ms, *stores - kCoarsestTickMs), 2};
  });
}

}  // namespace tp::upkeep
