#include "rank/launch/program_log.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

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

std::optional<ProcessInfo> own_program(const Surroundings& surroundings) {
  const Ancestry ancestry(surroundings);
  if (ancestry.processes().empty()) return std::nullopt;
  return ancestry.processes()[ancestry.program()];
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
  const std::optional<ProcessInfo> own = own_program(surroundings);
  if (!own) return false;
  std::map<std::pair<uint32_t, uint64_t>, Instant> last_alive;  // By process and birth.
  std::ifstream log(path_of_log(surroundings));
  uint64_t of_run = 0;
  std::pair<uint32_t, uint64_t> program;
  for (Instant::rep alive = 0; log >> of_run >> program.first >> program.second >> alive;) {
    if (of_run == hash_of_run(run)) last_alive[program] = Instant(Instant::duration(alive));
  }
  if (last_alive.contains({own->pid, own->birth})) return false;
  return std::ranges::any_of(last_alive, [&](const auto& other) {
    return other.second < own->began && !is_running(other.first.first, other.first.second);
  });
}

void log_program(const RunId& run, const Surroundings& surroundings) {
  const std::optional<ProcessInfo> own = own_program(surroundings);
  if (!own) return;
  std::ofstream(path_of_log(surroundings), std::ios::app)
      << fmt::format("{} {} {} {}\n", hash_of_run(run), own->pid, own->birth,
                     std::chrono::steady_clock::now().time_since_epoch().count());
}

}  // namespace tp
