#include "rank/launch/launchers.hpp"

#include <algorithm>
#include <filesystem>

#include "rank/launch/job.hpp"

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

bool is_hydra_proxy(const ProcessInfo& process) {
  return program_of(process).ends_with("pmi_proxy") || !option_of(process, "--proxy-id").empty();
}

// For each of the programs that colons divide on mpirun's line, since -x holds for only one.
std::vector<bool> exports_of_run_variable(const ProcessInfo& mpirun) {
  std::vector<bool> exports{false};
  std::string_view before;
  for (const std::string& word : mpirun.arguments) {
    if (word == ":") exports.push_back(false);
    if ((before == "-x" || before == "--x") && word.substr(0, word.find('=')) == kRunVariable)
      exports.back() = true;
    before = word;
  }
  return exports;
}

// A process that has started all the ranks makes any id unique.
void identify_by(const ProcessInfo* starter, LauncherFacts& facts) {
  if (starter == nullptr) return;
  facts.id += fmt::format(" {:x}", starter->identity);
  facts.is_unique = true;
}

// mpiexec then listens at the first that is free, so one launch after another has the same address.
bool has_range_of_ports(const Surroundings& surroundings) {
  return surroundings.has_any({"MPIEXEC_PORT_RANGE", "MPIEXEC_PORTRANGE", "MPICH_PORT_RANGE",
                               "MPICH_PORTRANGE", "MPICH_CH3_PORT_RANGE", "MPIR_CVAR_PORT_RANGE",
                               "MPIR_CVAR_PORTRANGE", "MPIR_CVAR_CH3_PORT_RANGE", "MPIR_PARAM_PORT_RANGE",
                               "MPIR_PARAM_PORTRANGE", "MPIR_PARAM_CH3_PORT_RANGE"});
}

bool has_token(const Surroundings& surroundings) {
  const std::optional<Job> job = inherited_job(surroundings);
  return (job && !job->is_submitted) || !slurm_token(surroundings).empty();
}

class Launchers {
 public:
  Launchers(const Surroundings& surroundings, const Ancestry& ancestry)
      : surroundings_(surroundings), ancestry_(ancestry) {}

  // The others may work inside a Slurm job step, or make one.
  [[nodiscard]] std::optional<LauncherFacts> find() const {
    const std::vector<Kind> kinds = kinds_with_variables();
    if (kinds.empty()) return srun();
    for (size_t above = 1; above < ancestry_.processes().size(); ++above) {
      const ProcessInfo& process = ancestry_.processes()[above];
      for (const Kind& kind : kinds) {
        if (!kind.is_launcher(process)) continue;
        LauncherFacts facts = (this->*kind.read)(&process);
        facts.is_direct = above <= ancestry_.program() + 1;
        return facts;
      }
    }
    const Origin origin = ancestry_.of_unchanged_variables();
    if (origin == Origin::kInherited) return srun();
    LauncherFacts facts = (this->*kinds.front().read)(nullptr);
    facts.is_direct = false;
    facts.is_in_doubt |= origin == Origin::kUnknown;
    return facts;
  }

 private:
  struct Kind {
    std::function<bool(const ProcessInfo&)> is_launcher;  // Of an ancestor: it has set the rank's variables.
    LauncherFacts (Launchers::*read)(const ProcessInfo* launcher) const;  // Null if that cannot be seen.
  };

  [[nodiscard]] std::string text(const char* name, const char* fallback = "") const {
    return surroundings_.text(name, fallback);
  }

  [[nodiscard]] uint32_t number(const char* name) const { return surroundings_.number(name); }

  [[nodiscard]] std::string slurm_step() const { return text("SLURM_JOB_ID") + '.' + text("SLURM_STEP_ID"); }

  [[nodiscard]] std::vector<Kind> kinds_with_variables() const {
    std::vector<Kind> kinds;
    if (number("OMPI_COMM_WORLD_SIZE") != 0) {
      kinds.push_back(
          {[this](const ProcessInfo& process) {
             return ancestry_.differs(process, {"OMPI_COMM_WORLD_RANK", "PMIX_NAMESPACE", kOpenMpiKey});
           },
           &Launchers::open_mpi});
    }
    if (number("MPI_LOCALNRANKS") != 0) {
      kinds.push_back(
          {[this](const ProcessInfo& process) {
             return is_hydra_proxy(process) || ancestry_.differs(process, {"MPI_LOCALNRANKS", kIntelKey});
           },
           &Launchers::hydra});
    }
    if (number("FLUX_JOB_SIZE") != 0 && !text("FLUX_JOB_ID").empty()) {
      kinds.push_back({[this](const ProcessInfo& process) {
                         return program_of(process) == "flux-shell" ||
                                ancestry_.differs(process, {"FLUX_JOB_ID", "FLUX_TASK_RANK"});
                       },
                       &Launchers::flux});
    }
    // Slurm's plug-in for Cray machines imitates PALS, with the job and step for an id.
    if (!text("PALS_APID").empty() && text("PALS_APID") != slurm_step()) {
      kinds.push_back({[this](const ProcessInfo& process) {
                         return program_of(process).starts_with("palsd") ||
                                ancestry_.differs(process, {"PALS_APID", "PALS_RANKID"});
                       },
                       &Launchers::pals});
    }
    return kinds;
  }

  // Version 4 gives each launch a random key, and version 5 a namespace with mpirun's host and process id.
  [[nodiscard]] LauncherFacts open_mpi(const ProcessInfo* launcher) const {
    LauncherFacts facts{"mpi", number("OMPI_COMM_WORLD_RANK"), number("OMPI_COMM_WORLD_SIZE")};
    facts.is_on_one_machine = number("OMPI_COMM_WORLD_LOCAL_SIZE") == facts.ranks;
    facts.id = text(kOpenMpiKey) + text("PMIX_NAMESPACE");
    facts.is_unique = !text(kOpenMpiKey).empty();
    facts.is_in_doubt = facts.id.empty();
    if (!facts.is_unique && facts.is_on_one_machine) identify_by(launcher, facts);
    facts.drops_variables = !facts.is_on_one_machine;
    facts.may_drop_run_variable = facts.drops_variables && !passes_run_variable(launcher);
    return facts;
  }

  // Only the ranks beside mpirun can have a variable that the others lack.
  [[nodiscard]] bool passes_run_variable(const ProcessInfo* launcher) const {
    if (text("OMPI_MCA_mca_base_env_list").find(kRunVariable) != std::string::npos) return true;
    if (launcher == nullptr) return false;
    if (program_of(*launcher) == "orted" || program_of(*launcher) == "prted") return true;
    const std::vector<bool> exports = exports_of_run_variable(*launcher);
    if (std::ranges::count(exports, true) > 0) return std::ranges::count(exports, false) == 0;
    return ancestry_.differs(*launcher, {kRunVariable});
  }

  // MPICH and Intel MPI. MPICH puts nothing about the launch in the environment, and a word on its PMI socket
  // would disturb MPI. But each machine's ranks descend from a proxy, whose arguments have the address at
  // which mpiexec listens.
  [[nodiscard]] LauncherFacts hydra(const ProcessInfo* /*launcher*/) const {
    // With -pmi-port, the number of ranks is not given.
    LauncherFacts facts{"mpi", number(text("PMI_RANK").empty() ? "PMI_ID" : "PMI_RANK"), number("PMI_SIZE")};
    facts.is_on_one_machine = number("MPI_LOCALNRANKS") == facts.ranks;
    facts.id = text(kIntelKey);
    facts.is_unique = !facts.id.empty();
    const std::span<const ProcessInfo> processes = ancestry_.processes();
    const auto proxy = std::ranges::find_if(processes, [](const ProcessInfo& process) {
      return !option_of(process, "--control-port").empty() && !option_of(process, "--proxy-id").empty();
    });
    // Nothing tells a spawned group from the others of its mpiexec.
    const bool is_spawned = number("PMI_SPAWNED") != 0;
    facts.is_in_doubt = is_spawned || (!facts.is_unique && proxy == processes.end());
    if (is_spawned) facts.id += " spawned";
    if (facts.is_unique || proxy == processes.end()) return facts;
    facts.id += fmt::format("{} {}", option_of(*proxy, "--control-port"), facts.ranks);
    // The batch system has started all the proxies with one command line, so they are not numbered.
    const bool is_a_step = option_of(*proxy, "--proxy-id").starts_with('-');
    if (is_a_step) facts.id += ' ' + slurm_step();
    if (facts.is_on_one_machine) identify_by(&*proxy, facts);
    // The launch may be all on mpiexec's machine. If not, and the job has no token, its other ranks are
    // refused.
    if (facts.ranks == 0 && !has_token(surroundings_) && proxy + 1 != processes.end() &&
        program_of(proxy[1]).starts_with("mpi"))
      identify_by(&proxy[1], facts);
    facts.is_in_doubt |= !facts.is_unique && !is_a_step && has_range_of_ports(surroundings_);
    return facts;
  }

  // An id differs only within its instance of Flux, and a job may start several of those.
  [[nodiscard]] LauncherFacts flux(const ProcessInfo* launcher) const {
    LauncherFacts facts{"flux", number("FLUX_TASK_RANK"), number("FLUX_JOB_SIZE"),
                        number("FLUX_JOB_NNODES") == 1};
    facts.id = fmt::format("{} {} {}", slurm_step(), text("FLUX_JOB_ID_PATH"), text("FLUX_JOB_ID"));
    if (facts.is_on_one_machine) identify_by(launcher, facts);
    return facts;
  }

  // Nothing promises that its ids never recur.
  [[nodiscard]] LauncherFacts pals(const ProcessInfo* launcher) const {
    LauncherFacts facts{"pals", number("PALS_RANKID"), number("PMI_SIZE")};
    facts.is_on_one_machine = facts.ranks != 0 && number("PALS_LOCAL_SIZE") == facts.ranks;
    facts.id = text("PALS_APID");
    if (facts.is_on_one_machine) identify_by(launcher, facts);
    return facts;
  }

  [[nodiscard]] std::optional<LauncherFacts> srun() const {
    constexpr uint32_t kFirstSpecialStep = 0xfffffff0;  // The batch script, and the shell of salloc.
    const std::string step = text("SLURM_STEP_ID");
    const bool is_special = step.starts_with('-') || number("SLURM_STEP_ID") >= kFirstSpecialStep;
    if (text("SLURM_JOB_ID").empty() || step.empty() || is_special) return std::nullopt;
    const Origin origin = ancestry_.of_step();
    if (origin == Origin::kInherited) return std::nullopt;
    LauncherFacts facts{"srun", number("SLURM_PROCID"), number("SLURM_STEP_NUM_TASKS")};
    facts.id = slurm_step();
    facts.is_in_doubt = origin == Origin::kUnknown;
    facts.is_direct = ancestry_.is_task();
    // The parts of a heterogeneous step each count their own nodes. In an ordinary job, only the daemon's
    // title shows such a part, as in "[77.3+1]".
    const std::optional<ProcessInfo>& daemon = ancestry_.step_daemon();
    facts.is_on_one_machine = daemon && number("SLURM_STEP_NUM_NODES") == 1 &&
                              text("SLURM_HET_SIZE").empty() &&
                              daemon->arguments.front().find('+') == std::string::npos;
    if (facts.is_on_one_machine && !has_token(surroundings_)) identify_by(&*daemon, facts);
    return facts;
  }

  const Surroundings& surroundings_;
  const Ancestry& ancestry_;
};

}  // namespace

std::optional<LauncherFacts> find_launcher(const Surroundings& surroundings, const Ancestry& ancestry) {
  return Launchers(surroundings, ancestry).find();
}

// Each part of a heterogeneous job has a time of its own.
std::string slurm_token(const Surroundings& surroundings) {
  const std::string start = surroundings.text("SLURM_JOB_START_TIME");
  if (start.empty() || surroundings.has_any({"SLURM_HET_SIZE"})) return "";
  return fmt::format("{} {} {}", surroundings.text("SLURM_CLUSTER_NAME"), surroundings.text("SLURM_JOB_ID"),
                     start);
}

}  // namespace tp
