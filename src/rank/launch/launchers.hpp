// What each launcher lets a rank know of its launch, without a word to any other process.
#pragma once

#include "rank/launch/origin.hpp"

namespace tp {

// All but the rank, and the fields about it, is the same in all the ranks of a launch.
struct LauncherFacts {
  std::string kind;  // As it appears in the name of a run.
  uint32_t rank = 0;
  uint32_t ranks = 0;  // 0 if the launcher does not say.
  bool is_on_one_machine = false;
  std::string id;          // Differs among the launches of one job.
  bool is_unique = false;  // No launch has had the id before, in any job, and none will.

  bool is_direct = true;     // No script or other program stands between the launcher and this one.
  bool is_in_doubt = false;  // The variables may be inherited, or the id may be another launch's too.
  // Open MPI gives ranks on other machines only its own variables, and those that it is told to pass.
  bool drops_variables = false;
  bool may_drop_run_variable = false;
};

// Of the nearest launcher among this process's ancestors.
std::optional<LauncherFacts> find_launcher(const Surroundings& surroundings, const Ancestry& ancestry);

// What no other Slurm job has had or will have, on any cluster. Empty before Slurm 23.02.
std::string slurm_token(const Surroundings& surroundings);

}  // namespace tp
