#pragma once

#include <functional>
#include <string>

namespace tp {

// Looks a variable up, as std::getenv does.
using Environment = std::function<const char*(const char*)>;

// A run name that every rank of one launch derives alike, and that differs between the launches of a batch
// system: "job.step.restarts" under Slurm, the job id under PBS and LSF, and otherwise "0".
std::string default_run(const Environment& environment);

}  // namespace tp
