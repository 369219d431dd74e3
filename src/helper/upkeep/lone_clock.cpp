#include "helper/upkeep/lone_clock.hpp"

#include <sys/timex.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <fstream>

#include "common/env/loop.hpp"
#include "common/format/envelope.hpp"
#include "common/store/results.hpp"

namespace tp::upkeep {
namespace {

constexpr const char* kLoneClockKey = ".pools/clock";
constexpr int64_t kFarthestMs = int64_t{1} << 52;
constexpr size_t kMostGaps = 64;
constexpr int64_t kBetweenNotedReadingsMs = 60'000;

ClockReading read_this_machine() {
  ClockReading now;
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);
  now.host = host.data();
  std::ifstream("/proc/sys/kernel/random/boot_id") >> now.boot;
  timespec uptime{};
  clock_gettime(CLOCK_BOOTTIME, &uptime);
  now.uptime_ms = uptime.tv_sec * 1000 + uptime.tv_nsec / 1'000'000;
  now.unix_ms = to_ms(std::chrono::system_clock::now().time_since_epoch());
  timex kernel{};
  const int state = adjtimex(&kernel);
  now.is_synchronised = state >= 0 && state != TIME_ERROR &&
                        std::abs(kernel.time.tv_sec * 1000 - now.unix_ms) <= kCoarsestTickMs;
  return now;
}

bool is_sound(const LoneClock& clock) {
  const auto fits = [](int64_t ms) { return ms >= -kFarthestMs && ms <= kFarthestMs; };
  return fits(clock.last.unix_ms) && fits(clock.last.uptime_ms) && clock.gaps.size() <= kMostGaps &&
         std::ranges::all_of(clock.gaps,
                             [&](const ClockGap& gap) { return fits(gap.end) && fits(gap.length); });
}

ClockGap gap_between(const ClockReading& last, const ClockReading& now) {
  const int64_t advance = now.unix_ms - last.unix_ms;
  if (now.boot == last.boot && !now.boot.empty())
    return {now.unix_ms, advance - (now.uptime_ms - last.uptime_ms)};
  // Another machine may have been up before the last reading.
  const int64_t measured = now.host == last.host && !now.boot.empty() ? now.uptime_ms : 0;
  return {now.unix_ms - measured, advance - measured, last.is_synchronised};
}

}  // namespace

LoneClock after_reading(const std::optional<LoneClock>& clock, const ClockReading& now) {
  std::vector<ClockGap> gaps = clock ? clock->gaps : std::vector<ClockGap>();
  // A clock that is put back undoes a jump.
  for (ClockGap& gap : gaps) {
    const int64_t undone = std::max<int64_t>(0, gap.end - now.unix_ms);
    gap.end -= undone;
    gap.length -= undone;
  }
  gaps.push_back(clock ? gap_between(clock->last, now) : ClockGap{now.unix_ms, kFarthestMs, true});
  std::erase_if(gaps, [&](const ClockGap& gap) {
    return gap.length < kCoarsestTickMs || (gap.ends_once_synchronised && now.is_synchronised);
  });
  if (gaps.size() > kMostGaps) {
    gaps[1] = {std::max(gaps[0].end, gaps[1].end), std::min(kFarthestMs, gaps[0].length + gaps[1].length)};
    gaps.erase(gaps.begin());
  }
  return {now, std::move(gaps)};
}

// A write that is lost, or overtaken by an older one, only makes the next reading find the same gap.
Result<std::vector<ClockGap>> find_clock_gaps(Store& store) {
  const Result<LoneClock> stored = store.read_all(kLoneClockKey).and_then([](const Buffer& bytes) {
    return unwrap<LoneClock>(FileKind::kLoneClock, bytes.span());
  });
  if (!stored && !is_damage(stored.error())) return fail(stored.error());
  const bool is_known = stored && is_sound(*stored);
  LoneClock clock = after_reading(is_known ? std::optional(*stored) : std::nullopt, read_this_machine());
  if (!is_known || clock.gaps != stored->gaps || clock.last.boot != stored->last.boot ||
      std::abs(clock.last.unix_ms - stored->last.unix_ms) >= kBetweenNotedReadingsMs) {
    const Result<> noted = store.put(kLoneClockKey, {wrap(FileKind::kLoneClock, clock)});
    if (!noted && !is_known && !clock.gaps.empty()) return fail(noted.error());
  }
  return std::move(clock.gaps);
}

}  // namespace tp::upkeep
