// A copy of one run's folder, which may lie anywhere and have any name. Nothing is ever written to it.
#pragma once

#include "results/reader/run.hpp"

namespace tp::restore {

struct Backup {
  Run run;                    // Its id has the simulation's name that was given, and `declared_name`.
  std::string declared_name;  // Of the run.
};

// `location` is a folder, or an s3:// prefix. Blocks.
Result<Backup> open_backup(const std::string& location, const std::string& name);

}  // namespace tp::restore
