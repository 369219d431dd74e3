// Which launch this process is a rank of.
#pragma once

#include <optional>

#include "base/result.hpp"
#include "writer/origin.hpp"

namespace tp {

// Names the run of a program that does not.
constexpr const char* kRunVariable = "TIDEPOOL_RUN";

// The launcher's process on one of a launch's machines.
struct Branch {
  uint64_t machine = 0;  // As in Site.
  uint64_t identity = 0;
  Instant began;
  uint32_t pid = 0;  // 0 if /proc does not show it.
  uint64_t birth = 0;
};

// What started a launch, as the pool needs to know it to name the run: see FindRun.
struct Starter {
  std::string mark;
  std::optional<Branch> branch;  // Set if an earlier launch may have had the same mark.
  // The launcher has kRunVariable, and may have passed it to only some machines. The pool checks that.
  bool is_named = false;
  // Other ranks of the launch may have another mark, so a name that is taken may be theirs.
  bool may_be_a_part = false;
};

// A process that no launcher has started is a launch of its own.
struct Launch {
  // Empty if the process cannot tell which launch it belongs to.
  std::string run;
  uint32_t rank = 0;
  uint32_t ranks = 1;     // 0 if the launcher does not say.
  bool owns_run = false;  // Set by choose_run(): the run is the default one, so no other launch writes to it.
  std::optional<Starter> starter;  // If set, the pool has the last word on `run`.
  uint64_t id = 0;  // Set by choose_run(): tells it from the other launches that share a named run.
  // Set by choose_run() for the default run of several ranks. A second program of one rank may be another
  // simulation, so it may only go on where the first has ended.
  uint64_t program = 0;
  bool is_worker = false;  // Set by choose_run(), as in Seat.
};

Launch find_launch(const Surroundings& surroundings);

// The same in all the processes that a launcher or batch system will end together. Empty under neither.
std::string find_job(const Surroundings& surroundings);

// The launch, with the run that it is to open: the given one, the variable's, or its own.
Result<Launch> choose_run(const char* given, const Surroundings& surroundings);

}  // namespace tp
