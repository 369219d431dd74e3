#include "helper/upkeep/time_of_day.hpp"

#include <algorithm>

#include "common/store/store_clock.hpp"
#include "helper/upkeep/lone_clock.hpp"

namespace tp::upkeep {

int64_t TimeOfDay::past_gaps(int64_t unix_ms) const {
  for (const ClockGap& gap : gaps) {
    if (unix_ms < gap.end) unix_ms = std::min(std::max<int64_t>(unix_ms, 0) + gap.length, gap.end);
  }
  return unix_ms;
}

TimeOfDay agree_on_time(std::vector<int64_t> readings) {
  std::ranges::sort(readings);
  return {readings[(readings.size() - 1) / 2], readings[readings.size() / 2], readings.size()};
}

Result<TimeOfDay> with_a_second_clock(Store& store, const TimeOfDay& time) {
  if (time.clocks > 1) return time;
  return read_store_clock(store).and_then([&](const StoreClock& clock) -> Result<TimeOfDay> {
    const std::optional<int64_t> stores = clock.unix_ms;
    if (!stores && clock.is_shared_folder && !time.is_of_local_pool)
      return TimeOfDay{0, time.latest_unix_ms, 0};
    if (!stores && store.parts().front()->root() == nullptr) return time;
    if (!stores) {
      return find_clock_gaps(store).map([&](std::vector<ClockGap> gaps) {
        TimeOfDay lone = time;
        lone.gaps = std::move(gaps);
        return lone;
      });
    }
    return TimeOfDay{std::min(time.earliest_unix_ms, *stores + kCoarsestTickMs),
                     std::max(time.latest_unix_ms, *stores - kCoarsestTickMs), 2};
  });
}

}  // namespace tp::upkeep
