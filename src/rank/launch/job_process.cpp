#include "rank/launch/job_process.hpp"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <deque>
#include <fstream>
#include <map>
#include <utility>

#include "common/env/loop.hpp"

namespace tp {
namespace {

// For a sender that signals a job's processes one by one, as Slurm, systemd and `timeout` do.
constexpr Duration kRoundTime = 500ms;
constexpr int kLookPeriodMs = 5;
constexpr int kIdleLookPeriodMs = 200;
constexpr std::array kAwaited{SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGTERM, SIGXCPU, SIGCHLD};

enum class Group : uint8_t {
  kOurs = 0,
  kItsOwn = POSIX_SPAWN_SETPGROUP,
  kItsOwnSession = POSIX_SPAWN_SETSID
};

std::vector<char*> words_of(std::vector<std::string>& command) {
  std::vector<char*> words(command.size() + 1);
  std::ranges::transform(command, words.begin(), [](std::string& word) { return word.data(); });
  return words;
}

// It has these signals blocked.
tl::expected<pid_t, std::error_code> start_in_group(std::vector<std::string> command, const sigset_t& blocked,
                                                    int input = -1, Group group = Group::kOurs) {
  const std::vector<char*> words = words_of(command);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &blocked);
  posix_spawnattr_setflags(&attributes,
                           static_cast<int16_t>(POSIX_SPAWN_SETSIGMASK | static_cast<int>(group)));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  if (input >= 0) posix_spawn_file_actions_adddup2(&actions, input, STDIN_FILENO);
  pid_t child = 0;
  const int error = posix_spawnp(&child, words[0], &actions, &attributes, words.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  posix_spawnattr_destroy(&attributes);
  if (error != 0) return tl::unexpected(std::error_code(error, std::generic_category()));
  return child;
}

// Nothing in a signal says whether it was sent to a process or to its group. So an idle process stands in the
// group with every signal blocked, and what is pending there was sent to all. Linux signals a group from its
// newest process to its oldest. Others stand in for a job with a group or a session of its own.
class Bystander {
 public:
  explicit Bystander(Group group) : group_(group) {
    if (pipe2(pipe_.data(), O_CLOEXEC) == 0) pid_ = start();
  }
  Bystander(const Bystander&) = delete;
  ~Bystander() {
    dismiss(pid_);
    for (const int end : pipe_) close(end);
  }

  // True once for each time that it has had it.
  bool got(int signal) {
    const uint64_t bit = uint64_t{1} << (signal - 1);
    if (((pending_ | pending_in(pid_)) & bit) == 0) return false;
    dismiss(std::exchange(pid_, start()));  // Only its end clears what is pending.
    first_seen_.erase(signal);
    return (std::exchange(pending_, pending_ & ~bit) & bit) != 0;
  }

  // Those whose sender has left this process out must not count for a later one.
  void forget_old_signals() {
    const uint64_t pending = pending_ | pending_in(pid_);
    const Instant now = std::chrono::steady_clock::now();
    for (const int signal : kAwaited) {
      if ((pending >> (signal - 1) & 1) == 0) continue;
      if (now - first_seen_.try_emplace(signal, now).first->second > kRoundTime) got(signal);
    }
  }

 private:
  // It ends with this process, whose pipe it reads. 0 if it cannot start, and every signal is then passed on.
  [[nodiscard]] pid_t start() const {
    sigset_t all;
    sigfillset(&all);
    return pipe_[0] < 0 ? 0 : start_in_group({"/bin/cat"}, all, pipe_[0], group_).value_or(0);
  }

  static uint64_t pending_in(pid_t pid) {
    constexpr std::string_view kField = "ShdPnd:";
    std::ifstream status(fmt::format("/proc/{}/status", pid));
    for (std::string line; std::getline(status, line);) {
      if (line.starts_with(kField)) return std::stoull(line.substr(kField.size()), nullptr, 16);
    }
    return 0;
  }

  void dismiss(pid_t pid) {
    if (pid == 0) return;
    pending_ |= pending_in(pid);
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }

  Group group_;
  std::array<int, 2> pipe_{-1, -1};
  pid_t pid_ = 0;
  uint64_t pending_ = 0;
  std::map<int, Instant> first_seen_;
};

// Passes signals on in their order, once their sender has had the time to reach the whole group.
class Relay {
 public:
  [[nodiscard]] bool is_idle() const { return held_.empty(); }

  void work(pid_t job) {
    const Instant now = std::chrono::steady_clock::now();  // Before the last look at what the job has had.
    for (const int each : kAwaited) take(each, job);
    for (Bystander* each : {&inside_, &outside_, &detached_}) each->forget_old_signals();
    for (; !held_.empty() && held_.front().due <= now; held_.pop_front()) kill(job, held_.front().signal);
  }

 private:
  struct Held {
    int signal = 0;
    Instant due;
  };

  void take(int signal, pid_t job) {
    const auto is_same = [&](const Held& held) { return held.signal == signal; };
    sigset_t signals;
    sigpending(&signals);
    if (sigismember(&signals, signal) != 1 && std::ranges::none_of(held_, is_same)) return;
    Bystander& apart = getsid(job) == getsid(0) ? outside_ : detached_;
    Bystander& like_the_job = getpgid(job) == getpgrp() ? inside_ : apart;
    const bool is_for_all = signal != SIGCHLD && like_the_job.got(signal);
    sigemptyset(&signals);
    sigaddset(&signals, signal);
    const timespec at_once{};
    const bool is_new = sigtimedwait(&signals, nullptr, &at_once) == signal;
    if (is_for_all) {
      std::erase_if(held_, is_same);
    } else if (is_new && signal != SIGCHLD) {
      held_.push_back({signal, std::chrono::steady_clock::now() + kRoundTime});
    }
  }

  Bystander inside_{Group::kOurs};
  Bystander outside_{Group::kItsOwn};
  Bystander detached_{Group::kItsOwnSession};
  std::deque<Held> held_;
};

// Otherwise `pkill -f solver` would signal this process as well as the job.
void hide_from_own_arguments(const std::vector<std::string>& command) {
  std::ifstream file("/proc/self/cmdline");
  const std::string line(std::istreambuf_iterator<char>(file), {});
  std::string words;
  for (const std::string& word : command) words += word + '\0';
  const std::string_view name(program_invocation_name, std::strlen(program_invocation_name) + 1);
  if (line.starts_with(name) && line.ends_with(words))
    std::memset(program_invocation_name + line.size() - words.size(), 0, words.size());
}

}  // namespace

std::error_code become(std::vector<std::string> command) {
  const std::vector<char*> words = words_of(command);
  execvp(words[0], words.data());
  return {errno, std::generic_category()};
}

tl::expected<int, std::error_code> run_to_end(std::vector<std::string> command) {
  sigset_t awaited;
  sigset_t before;
  sigemptyset(&awaited);
  for (const int each : kAwaited) sigaddset(&awaited, each);
  pollfd arrivals{signalfd(-1, &awaited, SFD_CLOEXEC), POLLIN, 0};
  if (arrivals.fd < 0) return tl::unexpected(std::error_code(errno, std::generic_category()));
  std::signal(SIGCHLD, SIG_DFL);  // If it were ignored, no status would be kept.
  pthread_sigmask(SIG_BLOCK, &awaited, &before);
  hide_from_own_arguments(command);
  auto child = start_in_group(command, before);
  if (!child && child.error() == std::errc::executable_format_error) {
    command.insert(command.begin(), {"/bin/sh", "-c", R"(exec "$@")", "tidepool run"});
    child = start_in_group(command, before);
  }
  Relay relay;  // After the job, so that its bystander has had no signal which the job has missed.
  int status = 0;
  while (child && waitpid(*child, &status, WNOHANG) == 0) {
    poll(&arrivals, 1, relay.is_idle() ? kIdleLookPeriodMs : kLookPeriodMs);
    relay.work(*child);
  }
  close(arrivals.fd);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return child.map([&](pid_t /*ended*/) { return status; });
}

}  // namespace tp
