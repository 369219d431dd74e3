#include "rank/launch/process.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <random>
#include <set>
#include <sstream>

#include "common/base/digest.hpp"

namespace tp {
namespace {

std::vector<std::string> read_pieces(const std::string& file, char separator) {
  std::ifstream stream(file);
  std::vector<std::string> pieces;
  for (std::string piece; std::getline(stream, piece, separator);) pieces.push_back(piece);
  return pieces;
}

// /proc counts whole ticks since the boot.
Instant end_of_tick(const std::string& tick) {
  const Instant now = std::chrono::steady_clock::now();
  timespec since_boot{};
  clock_gettime(CLOCK_BOOTTIME, &since_boot);
  const Duration start = Duration(1s) / sysconf(_SC_CLK_TCK) * (std::stoll(tick) + 1);
  return std::min(now, now + start - since_boot.tv_sec * 1s - since_boot.tv_nsec * 1ns);
}

constexpr size_t kStartTime = 19;  // Among the stat_fields().

uint64_t birth_of(uint32_t pid, const std::string& tick) {
  constexpr unsigned kPidBits = 22;
  return std::stoull(tick) << kPidBits | pid;
}

std::vector<ProcessInfo>& inherited() {
  static auto& processes = *new std::vector<ProcessInfo>;  // Exit handlers may need it.
  return processes;
}

// Each program leaves an empty file open, which is named for it. That outlasts any exec, as a variable would
// not.
uint32_t count_earlier_programs(const ProcessInfo& self) {
  const std::string of_process = fmt::format("tidepool-program-{:x}-", self.identity);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const std::string_view new_at_each_exec(reinterpret_cast<const char*>(getauxval(AT_RANDOM)), 16);
  const std::string own = fmt::format("{}{:08x}", of_process, checksum(bytes_of(new_at_each_exec)) >> 32U);
  std::set<std::string> others;
  std::error_code gone;
  for (const auto& descriptor : std::filesystem::directory_iterator("/proc/self/fd", gone)) {
    const std::string file = std::filesystem::read_symlink(descriptor, gone);
    if (file.find(of_process) != std::string::npos && file.find(own) == std::string::npos)
      others.insert(file);
  }
  if (const int file = memfd_create(own.c_str(), MFD_CLOEXEC); file >= 0) {
    fcntl(file, F_DUPFD, kLeastKeptDescriptor);
    close(file);
  }
  return others.size();
}

}  // namespace

uint64_t process_token() {
  static std::atomic<uint64_t> token = 0;
  [[maybe_unused]] static const int registered = pthread_atfork(nullptr, nullptr, [] { token = 0; });
  if (uint64_t unset = 0; token == unset) {
    std::random_device device("/dev/urandom");
    token.compare_exchange_strong(unset, uint64_t{device()} << 32U | device() | 1U);
  }
  return token;
}

std::vector<std::string> stat_fields(const std::string& folder) {
  const std::vector<std::string> stat = read_pieces(folder + "stat", ')');
  std::istringstream rest(stat.empty() ? "" : stat.back());
  return {std::istream_iterator<std::string>(rest), {}};
}

bool is_running(uint32_t pid, uint64_t birth) {
  const std::vector<std::string> fields = stat_fields(fmt::format("/proc/{}/", pid));
  return fields.size() > kStartTime && fields[0] != "Z" && birth_of(pid, fields[kStartTime]) == birth;
}

bool has_children() {
  siginfo_t child{};
  return waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) == 0;
}

std::vector<ProcessInfo> lineage() {
  constexpr size_t kMostAncestors = 64;
  constexpr size_t kParent = 1;
  constexpr size_t kGroup = 2;
  constexpr size_t kSession = 3;
  constexpr size_t kTerminal = 4;
  constexpr size_t kFlags = 6;
  constexpr size_t kStack = 25;
  constexpr uint64_t kForkedWithoutExec = 0x40;
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::vector<ProcessInfo> found;
  for (std::string pid = std::to_string(getpid()); found.size() < kMostAncestors;) {
    const std::string folder = fmt::format("/proc/{}/", pid);
    const std::vector<std::string> fields = stat_fields(folder);
    if (fields.size() <= kStack) break;
    const auto number = static_cast<uint32_t>(std::stoul(pid));
    const Terminal terminal = fields[kGroup] == fields[kSession] ? Terminal::kOther : Terminal::kShellsJob;
    found.push_back({read_pieces(folder + "cmdline", '\0'),
                     checksum(bytes_of(fmt::format("{} {} {}", boot, pid, fields[kStartTime]))),
                     end_of_tick(fields[kStartTime]), number, read_pieces(folder + "environ", '\0'),
                     fields[kTerminal] == "0" ? Terminal::kNone : terminal,
                     birth_of(number, fields[kStartTime]), std::stoull(fields[kStack]),
                     (std::stoull(fields[kFlags]) & kForkedWithoutExec) != 0});
    pid = fields[kParent];
    if (!inherited().empty() && inherited().front().pid == number)
      found.back().earlier_programs = inherited().front().earlier_programs;
    if (found.size() > 1 || inherited().empty() || inherited().front().pid == number) continue;
    found.insert(found.end(), inherited().begin(), inherited().end());
    break;
  }
  return found;
}

void pass_on_lineage() {
  inherited() = lineage();
  if (!inherited().empty())
    inherited().front().earlier_programs = count_earlier_programs(inherited().front());
}

std::string control_groups() {
  std::ostringstream text;
  text << std::ifstream("/proc/self/cgroup").rdbuf();
  return text.str();
}

}  // namespace tp
