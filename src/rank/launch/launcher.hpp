// Which run a process writes to. The ranks of a launch may not talk, and no other launch may get their run.
// So each computes a key from a token of its job, which never recurs, and an id of its launch within that
// job. Ranks that computed different keys would split a run, but could not mix one.
#pragma once

#include <optional>

#include "common/base/result.hpp"
#include "common/format/visit.hpp"
#include "rank/launch/job.hpp"

namespace tp {

// Ends each message that refuses a default run.
constexpr const char* kRemedy =
    "start the job with `tidepool run -- COMMAND`, or give it a new name by `run` or TIDEPOOL_RUN";
// The same, for a second program.
constexpr const char* kRemedyForPrograms =
    "give each simulation and each restart a `tidepool run` of its own, or, if the programs write one "
    "simulation between them, start the job with `tidepool run --share -- COMMAND`";

// A process that no launcher has started is a launch of its own. Those of one job are one launch.
struct Launch {
  std::string run;
  uint32_t rank = 0;
  uint32_t ranks = 1;      // 0 if the launcher does not say.
  uint64_t key = 0;        // That of its default run, or else 0.
  bool has_peers = false;  // It has that key from a launcher or a job, and so shares it with other processes.

  bool has_own_run = false;  // The name has the key, so no earlier launch can have used it.
  std::optional<Seat> seat;  // In a default run, which no other launch writes to.
  bool is_worker = false;    // Of a rank's program, which may start another.
  // One of a job's plain processes, which have no ranks and so no seats: see program_log.hpp.
  bool is_logged = false;
  bool has_judge = false;      // `tidepool run` will check the run once the job has ended.
  std::vector<uint64_t> jobs;  // The keys of those that it is part of, unless the run's name shows them.

  bool is_judge = false;             // It is that check: no writer of the job is left.
  bool may_have_other_jobs = false;  // For a judge: the run may not be the job's alone.

  // No other process can write to its run.
  [[nodiscard]] bool is_alone() const { return seat && seat->count == 1; }
};

// The launch, with the run that it is to open: the given one, the variable's, or its own.
Result<Launch> choose_run(const char* given, const Surroundings& surroundings);

// The same in all the ranks of this launch, and in no other, even if their job shares its run. A job's plain
// processes have one. Never 0. The error names the remedy.
Result<uint64_t> launch_key(const Surroundings& surroundings);

// The same in all the programs of this rank, if a script or wrapper starts them and the job gives each launch
// a run of its own.
std::optional<uint64_t> key_of_scripted_rank(const Surroundings& surroundings);

// Of a run whose name begins with that of `job`: the part that stands for the launch. Empty for plain
// processes.
std::string launch_in_name(std::string_view job, std::string_view run);
// Of the same: a batch job that `job` has submitted may have opened it, since its ranks could not tell.
bool may_be_of_a_submitted_job(std::string_view job, std::string_view run);

// The same in all the processes that a launcher or batch system will end together. Empty under neither.
std::string find_job(const Surroundings& surroundings);

// What its processes note in the runs that they open, so that its consumers find those. Never 0.
uint64_t key_of_job(const Job& job);
// The same for this process's batch job, which has another once it is requeued. Nothing outside one.
std::optional<uint64_t> key_of_batch_job(const Surroundings& surroundings);

// A name that no other job has.
std::string fresh_run(const Surroundings& surroundings);

}  // namespace tp
