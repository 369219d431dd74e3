#include "operator/local/local_helpers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "common/base/spawn.hpp"
#include "helper/setup/folder_id.hpp"
#include "helper/setup/helper_folder.hpp"
#include "operator/local/launcher.hpp"
#include "operator/local/local_etcd.hpp"
#include "operator/local/process.hpp"

namespace tp::local {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxStarts = 3;  // Another process may take a port between the look and the start.
constexpr int kMaxEtcdStarts = 10;

enum class Standing : uint8_t { kArrived, kOnItsWay, kStopped };

struct Goal {
  const char* doing;
  const char* verb;
  Duration slow;
  // Looks at one helper, and nudges it if it needs that.
  Standing (*advance)(const fs::path& home);
};

Standing advance_to_serving(const fs::path& home) {
  const FolderState state = inspect_helper_folder(home);
  if (!state.pid) return Standing::kStopped;
  return state.phase != HelperPhase::kStarting || is_paused(*state.pid) ? Standing::kArrived
                                                                        : Standing::kOnItsWay;
}

Standing advance_to_gone(const fs::path& home) {
  const FolderState state = inspect_helper_folder(home);
  if (state.disposable() || !fs::exists(home)) {
    fs::remove_all(home);
    return Standing::kArrived;
  }
  if (!state.pid) return Standing::kStopped;
  if (state.phase == HelperPhase::kServing) signal_holder(home, SIGTERM);
  resume_holder(home);
  return Standing::kOnItsWay;
}

std::vector<std::string> names_of(const std::vector<int>& numbers) {
  std::vector<std::string> names;
  names.reserve(numbers.size());
  for (const int number : numbers) names.push_back(helper_name(number));
  return names;
}

Result<> launch(Launcher& launcher, PoolFolder& folder, const std::vector<int>& numbers) {
  if (numbers.empty()) return {};
  if (Result<> assigned = folder.assign_ports(names_of(numbers)); !assigned) return assigned;
  const std::string program = own_program();
  for (const int number : numbers) {
    const std::string name = helper_name(number);
    const fs::path home = folder.helper(number);
    Launch helper{{program, "helper", folder.pool_file(), "--dir", home, "--id", name, "--domain", name,
                   "--listen", folder.address(name)},
                  home,
                  folder.root(),
                  folder.log(name)};
    for (const auto& [option, value] : folder.settings.helper_options)
      helper.command.insert(helper.command.end(), {option, value});
    if (Result<> made = make_helper_folder(home); !made) return made;
    link_folder_id(home, folder.root() / "members" / name);
    if (Result<> launched = launcher.launch(helper); !launched) return launched;
  }
  return {};
}

bool has_other_options(const PoolFolder& folder, int number) {
  const std::optional<pid_t> pid = folder_holder(folder.helper(number));
  if (!pid) return false;
  const std::vector<std::string> command = command_of(*pid);
  return std::ranges::any_of(folder.settings.helper_options, [&](const auto& option) {
    return std::ranges::search(command, std::array{option.first, option.second}).empty();
  });
}

Error blame(const PoolFolder& folder, const std::vector<int>& numbers, const std::string& what) {
  constexpr size_t kShown = 8;
  std::vector<std::string> names = names_of(numbers);
  if (names.size() > kShown) {
    names.resize(kShown);
    names.push_back(fmt::format("{} more", numbers.size() - kShown));
  }
  return {Code::kUnavailable, fmt::format("{} {}. The last that {} said: {}", fmt::join(names, ", "), what,
                                          names.front(), last_line(folder.log(names.front())))};
}

// Limits how many helpers are started, or looked at, at one time. Hundreds that start together only wait for
// each other's cores, and take them from the running pool.
class Turnstile {
 public:
  // A helper that takes longer than `slow` is waiting for something else, and no longer counts.
  explicit Turnstile(Duration slow) : slow_(slow) {}

  // Call it before each look at the helpers.
  void recount() {
    const Instant recently = Instant::clock::now() - slow_;
    std::erase_if(passing_, [&](int number) { return admitted_[number] < recently; });
  }

  bool admit(int number) {
    if (admitted_.contains(number)) return true;
    if (passing_.size() >= kWidth) return false;
    admitted_[number] = Instant::clock::now();
    passing_.insert(number);
    return true;
  }

  void release(int number) { passing_.erase(number); }

 private:
  static constexpr size_t kWidth = 32;
  Duration slow_;
  std::map<int, Instant> admitted_;
  std::set<int> passing_;
};

// A helper that keeps dying is given up on, but the others are still seen through.
Result<> pursue(const Goal& goal, PoolFolder& folder, std::vector<int> pending, Duration patience,
                const Progress& progress) {
  const size_t total = pending.size();
  std::map<int, int> starts;
  std::vector<int> hopeless;
  Turnstile turnstile(goal.slow);
  Launcher launcher;
  Result<> launched;
  int etcd_starts = 0;
  fs::file_time_type headway = fs::file_time_type::min();
  while (!pending.empty() && launched) {
    const bool advanced = poll_until(patience, [&] {
      if (etcd_has_stopped_member(folder) && ++etcd_starts <= kMaxEtcdStarts) {
        launched = start_etcd(folder, progress);
        return true;
      }
      const fs::file_time_type before = headway;
      turnstile.recount();
      std::vector<int> stopped;
      const size_t settled = std::erase_if(pending, [&](int number) {
        if (!turnstile.admit(number)) return false;
        headway = std::max(headway, last_headway(folder.helper(number)));
        const Standing standing = goal.advance(folder.helper(number));
        if (standing == Standing::kArrived) turnstile.release(number);
        if (standing != Standing::kStopped) return standing == Standing::kArrived;
        const bool give_up = ++starts[number] > kMaxStarts;
        (give_up ? hopeless : stopped).push_back(number);
        return give_up;
      });
      launched = launch(launcher, folder, stopped);
      progress(fmt::format("{} helpers: {} of {} done", goal.doing, total - pending.size(), total));
      return settled > 0 || headway > before || !launched;
    });
    if (!advanced) {
      const std::string what = fmt::format("did not {} within {:g} s", goal.verb, to_seconds(patience));
      return fail(blame(folder, pending, what));
    }
  }
  if (!launched || hopeless.empty()) return launched;
  return fail(blame(folder, hopeless, fmt::format("could not {}", goal.verb)));
}

}  // namespace

Result<> start_helpers(PoolFolder& folder, const std::vector<int>& numbers, Duration patience,
                       const Progress& progress) {
  return pursue({"starting", "start", 15s, advance_to_serving}, folder, numbers, patience,
                throttled(progress));
}

Result<> apply_helper_options(PoolFolder& folder, const std::vector<int>& numbers, Duration patience,
                              const Progress& progress) {
  std::vector<int> outdated = numbers;
  std::erase_if(outdated, [&](int number) { return !has_other_options(folder, number); });
  if (!outdated.empty())
    progress(fmt::format("Restarting {} helpers, one at a time, to give them the options.", outdated.size()));
  const Progress now_and_then = throttled(progress);
  for (size_t done = 0; done < outdated.size(); ++done) {
    now_and_then(fmt::format("restarting helpers: {} of {} done", done, outdated.size()));
    kill_holders({folder.helper(outdated[done])});
    if (Result<> started = start_helpers(folder, {outdated[done]}, patience, progress); !started)
      return started;
  }
  return {};
}

Result<> drain_helpers(PoolFolder& folder, const std::vector<int>& numbers, Duration patience,
                       const Progress& progress) {
  // The oldest helpers tell the others of etcd's changes. Without them, hundreds would watch etcd itself.
  constexpr int kOldest = 32;
  std::array<std::vector<int>, 2> waves;
  for (const int number : numbers) waves[number > kOldest ? 0 : 1].push_back(number);
  Result<> outcome;
  for (const std::vector<int>& wave : waves) {
    // All are told at once, so that none is handed a ledger or sent a block just before its own turn.
    for (const int number : wave) advance_to_gone(folder.helper(number));
    const Result<> drained =
        pursue({"draining", "drain", 3s, advance_to_gone}, folder, wave, patience, throttled(progress));
    if (outcome) outcome = drained;
  }
  return outcome;
}

}  // namespace tp::local
