#include "writer/launcher.hpp"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <filesystem>

#include "base/digest.hpp"

namespace tp {
namespace {

std::string option_of(const ProcessInfo& process, std::string_view name) {
  const auto option = std::ranges::find(process.arguments, name);
  return process.arguments.end() - option < 2 ? "" : option[1];
}

bool is_open_mpi_daemon(const ProcessInfo& process) {
  if (process.arguments.empty()) return false;
  const std::string program = std::filesystem::path(process.arguments.front()).filename();
  return program == "prted" || program == "prterun" || program == "prte";
}

class Launchers {
 public:
  explicit Launchers(const Surroundings& surroundings) : surroundings_(surroundings) {}

  [[nodiscard]] std::string text(const char* name, const char* fallback = "") const {
    const char* value = surroundings_.variable(name);
    return value != nullptr && *value != '\0' ? value : fallback;
  }

  // Version 4 gives each launch a random key, and version 5 a namespace with mpirun's host and process id.
  // The ranks beside mpirun are in no Slurm job step, though the others are.
  [[nodiscard]] std::optional<Launch> open_mpi() const {
    const uint32_t ranks = number("OMPI_COMM_WORLD_SIZE");
    if (ranks == 0) return std::nullopt;
    const std::string key = text("OMPI_MCA_orte_precondition_transports");
    const std::string mark = key + text("PMIX_NAMESPACE");
    const Launch launch{mpi_run(mark), number("OMPI_COMM_WORLD_RANK"), ranks};
    if (!key.empty() || mark.empty()) return launch;
    const std::vector<ProcessInfo> lineage = surroundings_.lineage();
    const auto daemon = std::ranges::find_if(lineage, is_open_mpi_daemon);
    if (daemon != lineage.end()) {
      const std::string server = text("PMIX_SERVER_URI2");  // The daemon's name, and then its address.
      return started_by(*daemon, server.substr(0, server.find(';')), mark,
                        number("OMPI_COMM_WORLD_LOCAL_SIZE"), launch);
    }
    // A container hides the daemon, so each rank stands for a machine.
    const ProcessInfo self{{}, surroundings_.process, std::chrono::steady_clock::now()};
    return started_by(lineage.empty() ? self : lineage.front(), std::to_string(launch.rank), mark, 1, launch);
  }

  // MPICH and Intel MPI. MPICH puts nothing about the launch in the environment, and a word on its PMI socket
  // would disturb MPI. But each machine's ranks descend from a proxy, whose arguments have the address at
  // which mpiexec listens.
  [[nodiscard]] std::optional<Launch> hydra() const {
    const uint32_t ranks_here = number("MPI_LOCALNRANKS");
    if (ranks_here == 0) return std::nullopt;
    const Launch launch{mpi_run(text("I_MPI_HYDRA_UUID")), number("PMI_RANK"), number("PMI_SIZE")};
    if (!launch.run.empty()) return launch;
    for (const ProcessInfo& process : surroundings_.lineage()) {
      const std::string address = option_of(process, "--control-port");
      const std::string machine = option_of(process, "--proxy-id");
      if (address.empty() || machine.empty()) continue;
      return started_by(process, machine, address + ' ' + text("SLURM_STEP_ID"), ranks_here, launch);
    }
    return launch;
  }

  [[nodiscard]] std::optional<Launch> srun() const {
    constexpr uint32_t kFirstSpecialStep = 0xfffffff0;  // The batch script, and the shell of salloc.
    const std::string step = text("SLURM_STEP_ID");
    const bool is_shell = !text("SLURM_PTY_PORT").empty() || step.starts_with('-') ||
                          number("SLURM_STEP_ID") >= kFirstSpecialStep;
    if (text("SLURM_JOB_ID").empty() || step.empty() || is_shell) return std::nullopt;
    return Launch{in_job(step), number("SLURM_PROCID"), number("SLURM_STEP_NUM_TASKS")};
  }

  [[nodiscard]] Launch lone_process() const { return {in_job(label("p", surroundings_.process))}; }
  [[nodiscard]] std::string job_step() const { return in_job(text("SLURM_STEP_ID")); }

 private:
  [[nodiscard]] uint32_t number(const char* name) const {
    const std::string digits = text(name);
    uint32_t value = 0;
    std::from_chars(digits.data(), digits.data() + digits.size(), value);
    return value;
  }

  static std::string label(const char* kind, uint64_t hash) {
    return fmt::format("{}{:012x}", kind, hash >> 16U);
  }

  [[nodiscard]] std::string mpi_run(const std::string& mark) const {
    return mark.empty() ? "" : in_job(label("mpi", checksum(bytes_of(mark))));
  }

  // For a mark that may recur. On one machine, the starter makes it unique.
  [[nodiscard]] Launch started_by(const ProcessInfo& starter, const std::string& machine,
                                  const std::string& mark, uint32_t ranks_here, Launch launch) const {
    const bool on_one_machine = ranks_here == launch.ranks;
    launch.run = mpi_run(fmt::format("{} {} {}", mark, launch.ranks, on_one_machine ? starter.identity : 0));
    if (!on_one_machine) launch.starter = {checksum(bytes_of(machine)), starter.identity, starter.began};
    return launch;
  }

  // With the batch system's job, if there is one.
  [[nodiscard]] std::string in_job(const std::string& launch) const {
    if (const std::string job = text("SLURM_JOB_ID"); !job.empty())
      return fmt::format("{}.{}.{}", job, launch, text("SLURM_RESTART_COUNT", "0"));
    if (std::string job = text("PBS_JOBID"); !job.empty()) {  // Such as "123[4].server.example.org".
      job = job.substr(0, job.find_first_of("]."));
      std::ranges::replace_if(
          job, [](unsigned char letter) { return std::isalnum(letter) == 0; }, '.');
      return fmt::format("{}.{}", job, launch);
    }
    if (const std::string job = text("LSB_JOBID"); !job.empty())
      return fmt::format("{}.{}.{}", job, text("LSB_JOBINDEX", "0"), launch);
    return launch;
  }

  const Surroundings& surroundings_;
};

}  // namespace

Launch find_launch(const Surroundings& surroundings) {
  const Launchers launchers(surroundings);
  // An mpirun may work inside a Slurm job step, or make one.
  std::optional<Launch> launch = launchers.open_mpi();
  if (!launch) launch = launchers.hydra();
  if (!launch) launch = launchers.srun();
  // A single task is often a shell or a script, which starts one program after another.
  return launch && launch->ranks != 1 ? *launch : launchers.lone_process();
}

std::string find_job(const Surroundings& surroundings) {
  const Launch launch = find_launch(surroundings);
  return launch.ranks == 1 || launch.run.empty() ? Launchers(surroundings).job_step() : launch.run;
}

Result<Launch> choose_run(const char* given, const Surroundings& surroundings) {
  Launch launch = find_launch(surroundings);
  const std::string variable = Launchers(surroundings).text(kRunVariable);
  launch.id = checksum(bytes_of(launch.run)) + launch.ranks;
  launch.owns_run = given == nullptr && variable.empty();
  if (!launch.owns_run) {
    launch.run = given != nullptr ? given : variable;
  } else if (launch.run.empty()) {
    return fail(
        Code::kInvalid,
        "this rank cannot tell which launch of mpirun it belongs to, as in a container that hides the "
        "launcher. Name the run: pass `run`, or set {} to a new name for each launch",
        kRunVariable);
  }
  return launch;
}

}  // namespace tp
