// Which launch this process is a rank of.
#pragma once

#include <optional>

#include "common/base/result.hpp"
#include "common/format/visit.hpp"
#include "rank/launch/job.hpp"

namespace tp {

// Ends each message that refuses a default run.
constexpr const char* kRemedy =
    "start the job with `tidepool run -- COMMAND`, or give it a new name by `run` or TIDEPOOL_RUN";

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
  uint32_t ranks = 1;              // 0 if the launcher does not say.
  std::optional<Starter> starter;  // If set, the pool has the last word on `run`.
  bool is_direct = true;           // No script or other program stands between the launcher and this one.

  // Set by choose_run().
  std::optional<Seat> seat;  // In a default run, which no other launch writes to.
  bool is_worker = false;    // Of a rank's program, which may start another.
  bool has_judge = false;    // `tidepool run` will check the run once the job has ended.

  bool is_judge = false;             // It is that check: no writer of the job is left.
  bool may_have_other_jobs = false;  // For a judge: the run does not have the job's own name.

  // No other process can write to its run.
  [[nodiscard]] bool is_alone() const { return seat && seat->count == 1; }
};

Launch find_launch(const Surroundings& surroundings);

// The same in all the processes that a launcher or batch system will end together. Empty under neither.
std::string find_job(const Surroundings& surroundings);

// A name that no other launch has.
std::string fresh_run(const Surroundings& surroundings);

// The launch, with the run that it is to open: the given one, the variable's, or its own.
Result<Launch> choose_run(const char* given, const Surroundings& surroundings);

}  // namespace tp
