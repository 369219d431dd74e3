// What a run asks the pool to do with its steps once they are published.
#pragma once

#include <algorithm>
#include <string>

#include "common/format/run_id.hpp"

namespace tp {

constexpr uint32_t kMaxWindowSteps = 100'000;

// A derived step is a window of one step. It has a series of its own, which goes by this in place of a
// length.
constexpr uint32_t kDerivedSeries = kMaxWindowSteps + 1;
constexpr uint32_t steps_in_window(uint32_t length) { return length == kDerivedSeries ? 1 : length; }

// What a run of windows has beside its results: attributes of its declaration, and a field of two numbers.
constexpr const char* kWindowStepsAttribute = "tidepool_window_steps";
constexpr const char* kFirstWindowAttribute = "tidepool_first_window";
constexpr const char* kTimeBounds = "time_bounds";

enum class Statistic : uint8_t { kMean = 0, kVariance = 1, kMin = 2, kMax = 3 };
inline constexpr std::array kStatisticNames{"mean", "variance", "min", "max"};
inline const char* name_of(Statistic statistic) { return kStatisticNames.at(static_cast<size_t>(statistic)); }

struct OverTime {
  std::array<uint32_t, kStatisticNames.size()> windows{};  // By Statistic: the steps in a window, or 0.
  bool drops_snapshots = false;
  bool operator==(const OverTime&) const = default;
  MSGPACK_DEFINE(windows, drops_snapshots)

  [[nodiscard]] uint32_t longest() const { return std::ranges::max(windows); }
  [[nodiscard]] bool has_window(uint32_t steps) const { return std::ranges::count(windows, steps) > 0; }
};

// A step expires once it is so old, and is not among so many newest ones. With both 0, none does.
struct Expiry {
  double after_seconds = 0;
  uint64_t keep_last = 0;
  bool operator==(const Expiry&) const = default;
  MSGPACK_DEFINE(after_seconds, keep_last)

  [[nodiscard]] bool is_set() const { return *this != Expiry{}; }
};

// kInvalid unless the age is from 0 to a thousand years.
Result<> check_expiry(const Expiry& expiry);
// Such as "after 3600 s, but for the last 5 steps", or "never". Two are equal if these are.
std::string to_string(const Expiry& expiry);

// `name` and then `suffix`. If that is too long for a name, a hash stands for the end of `name`.
std::string with_suffix(const std::string& name, std::string_view suffix);
// The simulation that has another's windows of this length: "jet.over24", or "jet.derived".
std::string name_of_windows(const std::string& simulation, uint32_t length);
bool is_name_of_windows(std::string_view simulation);
// What such a name ends with. Any number for another name.
uint32_t length_of_windows(const std::string& simulation);
// What a run's windows are declared as, unless another run has that name.
RunId id_of_windows(const RunId& source, uint32_t length);
// True if the uids say so, whichever release declared the windows.
bool are_windows_of(const RunId& windows, const RunId& source, uint32_t length);

}  // namespace tp
