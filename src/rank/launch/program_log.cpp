#include "rank/launch/program_log.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "common/base/digest.hpp"
#include "rank/launch/job.hpp"

namespace tp {
namespace {

constexpr const char* kLogVariable = "TIDEPOOL_JOB_PROGRAMS";

std::string name_of_log(const std::string& job) {
  return fmt::format("tidepool-job-{:x}", checksum(bytes_of(job)));
}

// Empty on another machine, where the path may lead to any file.
std::string path_of_log(const Surroundings& surroundings) {
  const std::string path = surroundings.text(kLogVariable);
  const std::optional<Job> job = inherited_job(surroundings);
  std::error_code none;
  const std::string target = std::filesystem::read_symlink(path, none);
  return job && target.starts_with("/memfd:" + name_of_log(job->name)) ? path : "";
}

// The process that began this program, and then its ancestors.
std::vector<ProcessInfo> own_lineage(const Surroundings& surroundings) {
  const Ancestry ancestry(surroundings);
  const std::span<const ProcessInfo> lineage = ancestry.processes().subspan(ancestry.program());
  return {lineage.begin(), lineage.end()};
}

uint64_t hash_of_run(const RunId& run) { return checksum(bytes_of(run.name + '\0' + run.run)); }

}  // namespace

std::map<std::string, std::string> start_program_log(const std::string& job) {
  const int file = memfd_create(name_of_log(job).c_str(), MFD_CLOEXEC);
  const int kept = fcntl(file, F_DUPFD, kLeastKeptDescriptor);
  if (file >= 0) close(file);
  return {{kLogVariable, fmt::format("/proc/{}/fd/{}", getpid(), kept)}};
}

bool follows_another_program(const RunId& run, const Surroundings& surroundings) {
  const std::vector<ProcessInfo> lineage = own_lineage(surroundings);
  if (lineage.empty()) return false;
  const ProcessInfo& own = lineage.front();
  Instant began = own.began;
  std::map<std::pair<uint32_t, uint64_t>, Instant> last_alive;  // By process and birth.
  std::ifstream log(path_of_log(surroundings));
  for (std::string line; std::getline(log, line);) {
    std::istringstream words(line);
    uint64_t of_run = 0;
    std::pair<uint32_t, uint64_t> program;
    Instant::rep ticks = 0;
    if (!(words >> of_run >> program.first >> program.second >> ticks) || of_run != hash_of_run(run))
      continue;
    const Instant alive = last_alive[program] = Instant(Instant::duration(ticks));
    // A shell may become its last command, which then began later than its process.
    for (uint64_t birth = 0, stack = 0; words >> birth >> stack;) {
      if (birth == own.birth && stack != own.stack) began = std::max(began, alive);
    }
  }
  if (last_alive.contains({own.pid, own.birth})) return false;
  return std::ranges::any_of(last_alive, [&](const auto& other) {
    return other.second <= began && !is_running(other.first.first, other.first.second);
  });
}

void log_program(const RunId& run, const Surroundings& surroundings) {
  const auto now = std::chrono::steady_clock::now();
  const std::vector<ProcessInfo> lineage = own_lineage(surroundings);
  if (lineage.empty()) return;
  std::string line = fmt::format("{} {} {} {}", hash_of_run(run), lineage.front().pid, lineage.front().birth,
                                 now.time_since_epoch().count());
  for (const ProcessInfo& ancestor : std::span(lineage).subspan(1))
    line += fmt::format(" {} {}", ancestor.birth, ancestor.stack);
  std::ofstream(path_of_log(surroundings), std::ios::app) << line + '\n';
}

}  // namespace tp
