#include "rank/launch/origin.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>

namespace tp {
namespace {

// The letters and digits that follow `lead`.
std::optional<std::string> word_after(std::string_view text, std::string_view lead) {
  const size_t at = text.find(lead);
  if (at == std::string_view::npos) return std::nullopt;
  text.remove_prefix(at + lead.size());
  return std::string(text.begin(),
                     std::ranges::find_if(text, [](unsigned char c) { return std::isalnum(c) == 0; }));
}

// Its title is such as "slurmstepd: [77.3]" or "slurmstepd: [77.batch]".
bool is_step_daemon(const ProcessInfo& process) {
  return !process.arguments.empty() && process.arguments.front().starts_with("slurmstepd: [");
}

bool is_worker(const ProcessInfo& process) {
  const auto starts_worker = [](const std::string& word) {
    return word.find("from multiprocessing.spawn import spawn_main") != std::string::npos ||
           word.find("from multiprocessing.forkserver import main") != std::string::npos;
  };
  return process.is_fork || std::ranges::any_of(process.arguments, starts_worker);
}

bool is_number(const std::string& word) {
  return !word.empty() && std::ranges::all_of(word, [](unsigned char c) { return std::isdigit(c) != 0; });
}

}  // namespace

std::string Surroundings::text(const char* name, const char* fallback) const {
  const char* value = variable(name);
  return value != nullptr && *value != '\0' ? value : fallback;
}

uint32_t Surroundings::number(const char* name) const {
  const std::string digits = text(name);
  uint32_t value = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), value);
  return value;
}

bool Surroundings::has_any(std::initializer_list<const char*> names) const {
  return std::ranges::any_of(names, [&](const char* name) { return !text(name).empty(); });
}

bool Surroundings::may_be_a_rank() const {
  return has_any(
      {"SLURM_JOB_ID", "OMPI_COMM_WORLD_SIZE", "MPI_LOCALNRANKS", "FLUX_JOB_ID", "PALS_APID", kJobVariable});
}

Ancestry::Ancestry(const Surroundings& surroundings) : surroundings_(surroundings) {
  if (!surroundings.may_be_a_rank()) return;
  processes_ = surroundings.lineage();
  if (const auto daemon = std::ranges::find_if(processes_, is_step_daemon); daemon != processes_.end()) {
    step_daemon_ = *daemon;
    processes_.erase(daemon, processes_.end());
    if (!processes_.empty()) task_ = processes_.back();
    return;
  }
  // The daemon is root's, so a /proc that is mounted with `hidepid` does not show it.
  const auto task = std::ranges::find(processes_, surroundings.number("SLURM_TASK_PID"), &ProcessInfo::pid);
  if (task == processes_.end() || task->pid == 0) return;
  task_ = *task;
  processes_.erase(task + 1, processes_.end());
}

size_t Ancestry::program() const {
  if (processes_.empty()) return 0;
  return std::find_if_not(processes_.begin(), processes_.end() - 1, is_worker) - processes_.begin();
}

bool Ancestry::is_task() const {
  const size_t parent = program() + 1;
  if (task_) return parent == processes_.size();
  return surroundings_.text("SLURM_TASK_PID").empty() && parent < processes_.size() &&
         differs(processes_[parent], {"SLURM_JOB_ID", "SLURM_STEP_ID", "SLURM_PROCID"});
}

bool Ancestry::differs(const ProcessInfo& ancestor, std::initializer_list<const char*> names) const {
  return !ancestor.environment.empty() && std::ranges::any_of(names, [&](const char* name) {
    const std::string lead = fmt::format("{}=", name);
    const auto entry =
        std::ranges::find_if(ancestor.environment, [&](const auto& each) { return each.starts_with(lead); });
    return (entry == ancestor.environment.end() ? "" : entry->substr(lead.size())) !=
           surroundings_.text(name);
  });
}

Origin Ancestry::of_unchanged_variables() const {
  if (task_ && !task_->environment.empty()) return Origin::kInherited;
  // Only a batch system carries variables to processes that do not descend from the launcher.
  return surroundings_.has_any({"SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID"}) ? Origin::kUnknown
                                                                           : Origin::kLauncher;
}

std::optional<std::string> Ancestry::step() const {
  return step_daemon_ ? word_after(step_daemon_->arguments.front(), ".")
                      : word_after(surroundings_.control_groups(), "/step_");
}

Origin Ancestry::of_step() const {
  // As in a job that salloc has made within a task.
  if (task_ && differs(*task_, {"SLURM_JOB_ID"})) return Origin::kInherited;
  if (const std::optional<std::string> seen = step()) {
    if (!is_number(*seen)) return Origin::kInherited;
  } else if (surroundings_.text("SLURM_GTIDS") == "0") {
    return Origin::kUnknown;  // A batch script is given this, and so is a first task that has a node to
                              // itself.
  }
  // Only `srun --pty` gives a task a terminal, mostly for a shell. Its variable is passed on to later steps.
  if (surroundings_.text("SLURM_PTY_PORT").empty() || processes_.empty()) return Origin::kLauncher;
  const Terminal terminal = processes_.front().terminal;
  if (terminal == Terminal::kNone || (task_ && processes_.size() == 1)) return Origin::kLauncher;
  return terminal == Terminal::kShellsJob ? Origin::kInherited : Origin::kUnknown;
}

}  // namespace tp
