#include "rank/launch/launcher.hpp"

#include <algorithm>
#include <cctype>
#include <filesystem>

#include "common/base/digest.hpp"

namespace tp {
namespace {

constexpr const char* kOpenMpiKey = "OMPI_MCA_orte_precondition_transports";
constexpr const char* kIntelKey = "I_MPI_HYDRA_UUID";

std::string option_of(const ProcessInfo& process, std::string_view name) {
  const auto option = std::ranges::find(process.arguments, name);
  return process.arguments.end() - option < 2 ? "" : option[1];
}

std::string program_of(const ProcessInfo& process) {
  return process.arguments.empty() ? "" : std::filesystem::path(process.arguments.front()).filename();
}

bool is_open_mpi_daemon(const ProcessInfo& process) {
  const std::string program = program_of(process);
  return program == "prted" || program == "prterun" || program == "prte";
}

bool is_hydra_proxy(const ProcessInfo& process) {
  return program_of(process).ends_with("pmi_proxy") || !option_of(process, "--proxy-id").empty();
}

uint64_t hash_of(const std::string& text) { return checksum(bytes_of(text)); }

std::string label(const char* kind, uint64_t hash) { return fmt::format("{}{:012x}", kind, hash >> 16U); }

Launch in_doubt(Launch launch) {
  launch.run.clear();
  launch.starter.reset();
  return launch;
}

class Launchers {
 public:
  explicit Launchers(const Surroundings& surroundings)
      : surroundings_(surroundings), ancestry_(surroundings) {}

  [[nodiscard]] Launch find() const {
    // An mpirun may work inside a Slurm job step, or make one.
    std::optional<Launch> launch = mpirun();
    if (!launch) launch = srun();
    // A single task is often a shell or a script, which starts one program after another.
    return launch && launch->ranks != 1 ? *launch : Launch{in_job(label("p", surroundings_.process))};
  }

  [[nodiscard]] const Ancestry& ancestry() const { return ancestry_; }

  [[nodiscard]] std::string fresh_run() const { return in_job(label("run", surroundings_.process)); }

  [[nodiscard]] std::string job_step() const {
    return in_job(ancestry_.step().value_or(text("SLURM_STEP_ID")));
  }

 private:
  [[nodiscard]] std::string text(const char* name, const char* fallback = "") const {
    return surroundings_.text(name, fallback);
  }

  [[nodiscard]] uint32_t number(const char* name) const { return surroundings_.number(name); }

  // The nearest ancestor that has set a rank's variables is the launcher.
  [[nodiscard]] std::optional<Launch> mpirun() const {
    const bool of_open_mpi = number("OMPI_COMM_WORLD_SIZE") != 0;
    const bool of_hydra = number("MPI_LOCALNRANKS") != 0;
    if (!of_open_mpi && !of_hydra) return std::nullopt;
    for (size_t above = 1; above < ancestry_.processes().size(); ++above) {
      const ProcessInfo& process = ancestry_.processes()[above];
      const bool is_direct = above <= ancestry_.program() + 1;
      if (of_open_mpi &&
          ancestry_.differs(process, {"OMPI_COMM_WORLD_RANK", "PMIX_NAMESPACE", kOpenMpiKey})) {
        Launch launch = open_mpi();
        if (launch.starter && !text(kRunVariable).empty())
          launch.starter->is_named = !ancestry_.differs(process, {kRunVariable});
        launch.is_direct = is_direct;
        return launch;
      }
      if (of_hydra &&
          (is_hydra_proxy(process) || ancestry_.differs(process, {"MPI_LOCALNRANKS", kIntelKey}))) {
        Launch launch = hydra();
        launch.is_direct = is_direct;
        return launch;
      }
    }
    const Origin origin = ancestry_.of_unchanged_variables();
    if (origin == Origin::kInherited) return std::nullopt;
    Launch launch = of_open_mpi ? open_mpi() : hydra();
    launch.is_direct = false;
    return origin == Origin::kLauncher ? launch : in_doubt(launch);
  }

  // Version 4 gives each launch a random key, and version 5 a namespace with mpirun's host and process id.
  // Ranks that were started through ssh lack the batch job's variables, so the mark leaves those out.
  [[nodiscard]] Launch open_mpi() const {
    Launch launch{"", number("OMPI_COMM_WORLD_RANK"), number("OMPI_COMM_WORLD_SIZE")};
    const uint32_t ranks_here = number("OMPI_COMM_WORLD_LOCAL_SIZE");
    const std::string name = text("PMIX_NAMESPACE");
    if (const std::string key = text(kOpenMpiKey); !key.empty())
      return marked(launch, key + name, ranks_here);
    if (name.empty()) return launch;
    const auto daemon = std::ranges::find_if(ancestry_.processes(), is_open_mpi_daemon);
    // Where the daemon has another name, each rank stands for a machine.
    if (daemon == ancestry_.processes().end()) return marked(launch, name, 1, branch(self(), launch.rank));
    const std::string server = text("PMIX_SERVER_URI2");  // The daemon's name, and then its address.
    return marked(launch, name, ranks_here, branch(*daemon, server.substr(0, server.find(';'))));
  }

  // MPICH and Intel MPI. MPICH puts nothing about the launch in the environment, and a word on its PMI socket
  // would disturb MPI. But each machine's ranks descend from a proxy, whose arguments have the address at
  // which mpiexec listens.
  [[nodiscard]] Launch hydra() const {
    // With -pmi-port, the number of ranks is not given.
    Launch launch{"", number(text("PMI_RANK").empty() ? "PMI_ID" : "PMI_RANK"), number("PMI_SIZE")};
    const uint32_t ranks_here = number("MPI_LOCALNRANKS");
    if (number("PMI_SPAWNED") != 0) return launch;  // Nothing tells its group from the others of its mpiexec.
    if (const std::string key = text(kIntelKey); !key.empty()) return marked(launch, key, ranks_here);
    for (const ProcessInfo& process : ancestry_.processes()) {
      const std::string address = option_of(process, "--control-port");
      const std::string machine = option_of(process, "--proxy-id");
      if (address.empty() || machine.empty()) continue;
      if (!machine.starts_with('-'))
        return marked(launch, address + ' ', ranks_here, branch(process, machine));
      // The batch system has started all the proxies with one command line, so they are not numbered.
      return marked(launch, address + ' ' + in_job(text("SLURM_STEP_ID")), ranks_here,
                    branch(process, launch.rank));
    }
    return launch;
  }

  [[nodiscard]] std::optional<Launch> srun() const {
    constexpr uint32_t kFirstSpecialStep = 0xfffffff0;  // The batch script, and the shell of salloc.
    const std::string step = text("SLURM_STEP_ID");
    const bool is_special = step.starts_with('-') || number("SLURM_STEP_ID") >= kFirstSpecialStep;
    if (text("SLURM_JOB_ID").empty() || step.empty() || is_special) return std::nullopt;
    const Origin origin = ancestry_.of_step();
    if (origin == Origin::kInherited) return std::nullopt;
    Launch launch{in_job(step), number("SLURM_PROCID"), number("SLURM_STEP_NUM_TASKS")};
    if (origin == Origin::kUnknown) return in_doubt(launch);
    launch.is_direct = ancestry_.is_task();

    // Job numbers recur, as on another cluster. The parts of a heterogeneous step each have their own port.
    // In an ordinary job, only the daemon's title shows such a part, as in "[77.3+1]".
    const std::optional<ProcessInfo>& daemon = ancestry_.step_daemon();
    const bool job_has_parts = !text("SLURM_HET_SIZE").empty();
    const bool has_parts =
        job_has_parts || (daemon && daemon->arguments.front().find('+') != std::string::npos);
    const std::string address =
        text("SLURM_CLUSTER_NAME") + ' ' +
        (has_parts ? "" : text("SLURM_STEP_LAUNCHER_PORT") + text("SLURM_JOB_START_TIME"));
    launch.starter = {launch.run + label(".srun", hash_of(address))};
    launch.starter->may_be_a_part =
        !job_has_parts && number("SLURM_STEP_NUM_NODES") > 1 && (has_parts || !daemon);
    // A job inherits the count of restarts from the one that submitted it, and may then reach it itself.
    if (has_parts || number("SLURM_RESTART_COUNT") != 0) {
      launch.starter->branch = daemon ? branch(*daemon, text("SLURM_NODEID"))
                                      : branch(ancestry_.task().value_or(self()), launch.rank);
    }
    return launch;
  }

  static Branch branch(const ProcessInfo& process, const std::string& machine) {
    return {hash_of(machine), process.identity, process.began, process.pid, process.birth};
  }

  // Where a machine has no number, that of any of its ranks serves.
  static Branch branch(const ProcessInfo& process, uint32_t rank) {
    return branch(process, fmt::format("rank {}", rank));
  }

  [[nodiscard]] ProcessInfo self() const {
    if (!ancestry_.processes().empty()) return ancestry_.processes().front();
    return {{}, surroundings_.process, std::chrono::steady_clock::now()};
  }

  // `branch` is given for a key that may recur. On one machine it makes the key unique.
  [[nodiscard]] Launch marked(Launch launch, std::string key, uint32_t ranks_here,
                              const std::optional<Branch>& branch = std::nullopt) const {
    const bool on_one_machine = ranks_here == launch.ranks;
    if (branch) key = fmt::format("{} {} {}", key, launch.ranks, on_one_machine ? branch->identity : 0);
    const std::string mark = label("mpi", hash_of(key));
    launch.run = in_job(mark);
    if (!on_one_machine) launch.starter = {mark, branch};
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
  Ancestry ancestry_;
};

// The same in all the launch's ranks.
const std::string& mark_of(const Launch& launch) {
  return launch.starter ? launch.starter->mark : launch.run;
}

}  // namespace

Launch find_launch(const Surroundings& surroundings) { return Launchers(surroundings).find(); }

std::string find_job(const Surroundings& surroundings) {
  const Launchers launchers(surroundings);
  const Launch launch = launchers.find();
  return launch.ranks == 1 || launch.run.empty() ? launchers.job_step() : mark_of(launch);
}

std::string fresh_run(const Surroundings& surroundings) { return Launchers(surroundings).fresh_run(); }

Result<Launch> choose_run(const char* given, const Surroundings& surroundings) {
  const Launchers launchers(surroundings);
  Launch launch = launchers.find();
  const GivenRun named = given_run(surroundings);
  const size_t program = launchers.ancestry().program();
  launch.is_worker = launch.ranks != 1 && program > 0;
  launch.has_judge = named.has_judge;
  if (given != nullptr || !named.run.empty()) {
    launch.run = given != nullptr ? given : named.run;
    if (launch.starter && (!launch.starter->is_named || launch.run != named.run)) launch.starter.reset();
    return launch;
  }
  if (launch.run.empty()) {
    return fail(
        Code::kInvalid,
        "this process has the variables of a rank, but cannot tell which launch it belongs to, as in a "
        "container or after MPI_Comm_spawn: {}",
        kRemedy);
  }
  if (!launch.is_direct) {
    return fail(
        Code::kInvalid,
        "a script or wrapper has started this rank, and could start another simulation in its place: {}",
        kRemedy);
  }
  if (launch.starter) launch.starter->is_named = false;
  launch.seat = Seat{launch.rank, launch.ranks, surroundings.process};
  if (launch.ranks != 1) {
    const ProcessInfo& first = launchers.ancestry().processes()[program];
    launch.seat->holder = mix(first.identity, first.stack);
    if (!launch.is_worker) launch.seat->forerunners = first.forerunners;
  }
  return launch;
}

}  // namespace tp
