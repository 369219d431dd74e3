#include "writer/launcher.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>

#include "base/digest.hpp"

namespace tp {

std::string default_run(const Environment& environment) {
  const auto get = [&](const char* name, const char* fallback = "") -> std::string {
    const char* value = environment(name);
    return value != nullptr && *value != '\0' ? value : fallback;
  };
  if (const std::string job = get("SLURM_JOB_ID"); !job.empty()) {
    // Open MPI's mpirun starts the ranks on its own node outside any job step, and the others inside one.
    const std::string step = get("OMPI_COMM_WORLD_SIZE").empty()
                                 ? get("SLURM_STEP_ID", "batch")
                                 : fmt::format("mpi{:08x}", checksum(bytes_of(get("PMIX_NAMESPACE"))) >> 32);
    return fmt::format("{}.{}.{}", job, step, get("SLURM_RESTART_COUNT", "0"));
  }
  if (std::string job = get("PBS_JOBID"); !job.empty()) {  // Such as "123[4].server.example.org".
    job = job.substr(0, job.find_first_of("]."));
    std::ranges::replace_if(
        job, [](unsigned char letter) { return std::isalnum(letter) == 0; }, '.');
    return job;
  }
  if (const std::string job = get("LSB_JOBID"); !job.empty()) {
    return fmt::format("{}.{}", job, get("LSB_JOBINDEX", "0"));
  }
  return "0";
}

}  // namespace tp
