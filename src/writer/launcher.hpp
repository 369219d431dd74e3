// Which launch this process is a rank of.
#pragma once

#include <functional>
#include <optional>

#include "base/result.hpp"
#include "writer/process.hpp"

namespace tp {

// Names the run of a program that does not.
constexpr const char* kRunVariable = "TIDEPOOL_RUN";

struct Surroundings {
  std::function<const char*(const char*)> variable = std::getenv;
  std::function<std::vector<ProcessInfo>()> lineage = tp::lineage;
  uint64_t process = process_token();
};

// The launcher's process on one of a launch's machines.
struct Starter {
  uint64_t machine = 0;  // As in Site.
  uint64_t identity = 0;
  Instant began;
};

// A process that no launcher has started is a launch of its own.
struct Launch {
  // The same in all its ranks. Empty if the launcher gives nothing to derive it from.
  std::string run;
  uint32_t rank = 0;
  uint32_t ranks = 1;     // 0 if the launcher does not say.
  bool owns_run = false;  // Set by choose_run(): the run is the default one, so no other launch writes to it.
  std::optional<Starter> starter;  // Set if an earlier launch may have had the same `run`: see FindRun.
  uint64_t id = 0;  // Set by choose_run(): tells it from the other launches that share a named run.
};

Launch find_launch(const Surroundings& surroundings);

// The same in all the processes that a launcher or batch system will end together. Empty under neither.
std::string find_job(const Surroundings& surroundings);

// The launch, with the run that it is to open: the given one, the variable's, or its own.
Result<Launch> choose_run(const char* given, const Surroundings& surroundings);

}  // namespace tp
