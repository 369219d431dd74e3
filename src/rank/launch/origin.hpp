// Who gave this process a launcher's variables. A job inherits those of the rank that submitted it, so the
// variables alone prove no launch.
#pragma once

#include <functional>
#include <optional>
#include <span>

#include "rank/launch/failed_starts.hpp"
#include "rank/launch/process.hpp"

namespace tp {

// From `tidepool run`. Open MPI passes a variable to other machines unasked only if its name begins so. It
// may do that on a shell's command line, so the value has no text of the user's that is not escaped.
constexpr const char* kJobVariable = "OMPI_MCA_tidepool_job";

struct Surroundings {
  std::function<const char*(const char*)> variable = std::getenv;
  std::function<std::vector<ProcessInfo>()> lineage = tp::lineage;
  uint64_t process = process_token();
  std::function<std::string()> control_groups = tp::control_groups;
  uint32_t failed_starts = tp::failed_starts();

  // The fallback also stands for an empty variable.
  [[nodiscard]] std::string text(const char* name, const char* fallback = "") const;
  [[nodiscard]] uint32_t number(const char* name) const;
  [[nodiscard]] bool has_any(std::initializer_list<const char*> names) const;
  [[nodiscard]] bool may_be_a_rank() const;
};

enum class Origin : uint8_t { kLauncher, kInherited, kUnknown };

class Ancestry {
 public:
  explicit Ancestry(const Surroundings& surroundings);

  // This process, its parent and so on, up to the task that Slurm started, as far as they can be seen.
  [[nodiscard]] std::span<const ProcessInfo> processes() const { return processes_; }
  [[nodiscard]] const std::optional<ProcessInfo>& task() const { return task_; }
  [[nodiscard]] const std::optional<ProcessInfo>& step_daemon() const { return step_daemon_; }

  // The position in processes() of the one that began this program. The workers that it forks, or starts
  // through Python's multiprocessing, are part of it.
  [[nodiscard]] size_t program() const;
  // Whether Slurm itself has started that process.
  [[nodiscard]] bool is_task() const;
  // Whether the ancestor is seen to lack this process's value of one of the variables.
  [[nodiscard]] bool differs(const ProcessInfo& ancestor, std::initializer_list<const char*> names) const;
  // Of variables in which no ancestor differs.
  [[nodiscard]] Origin of_unchanged_variables() const;
  // Of the variables of a Slurm job step.
  [[nodiscard]] Origin of_step() const;
  // The Slurm step that holds this process, such as "3" or "batch", by other evidence than its variables.
  [[nodiscard]] std::optional<std::string> step() const;

 private:
  const Surroundings& surroundings_;
  std::vector<ProcessInfo> processes_;
  std::optional<ProcessInfo> task_;
  std::optional<ProcessInfo> step_daemon_;
};

}  // namespace tp
