// What `tidepool run` and the processes of its job tell each other.
#pragma once

#include <filesystem>
#include <map>

#include "common/format/run_id.hpp"
#include "rank/launch/origin.hpp"

namespace tp {

// Names the run of a program that does not.
constexpr const char* kRunVariable = "TIDEPOOL_RUN";
// A folder on the machine of `tidepool run`, which deletes it. Empty if no process stays to do that.
constexpr const char* kNotesVariable = "TIDEPOOL_JOB_NOTES";

// The command of one `tidepool run`, and all that it starts.
struct Job {
  enum class Runs : char {
    kOneForEachLaunch = 'l',  // Their names begin with the job's.
    kShared = 's',            // One, with the job's name.
    kNamed = 'n',             // The same, but the user has chosen the name, so another job may have it too.
  };
  std::string name;
  Runs runs = Runs::kOneForEachLaunch;
  bool has_judge = true;  // `tidepool run` stays, and checks the runs once the command has ended.

  // As inherited_job() finds them:
  std::string token;          // Random, so it differs also between jobs that are given one name.
  bool is_submitted = false;  // It is in a batch job that the command has submitted, and so no part of this.
  bool has_launcher = false;  // One has started it, or an ancestor, since `tidepool run` began.
};

// For the job's command. `notes` is an empty folder, or empty.
std::map<std::string, std::string> job_variables(const Job& job, const std::filesystem::path& notes,
                                                 const Surroundings& surroundings);
// The job whose variables this process has inherited.
std::optional<Job> inherited_job(const Surroundings& surroundings);

struct OpenedRun {
  std::string pool_file;
  RunId run;
  auto operator<=>(const OpenedRun&) const = default;
  MSGPACK_DEFINE(pool_file, run)
};
// For a process that has a judge. It has an effect only where the folder for notes can be seen.
// False if the judge cannot find the run, by the note or by the job's name.
bool note_opened_run(const OpenedRun& opened, const Surroundings& surroundings);
std::vector<OpenedRun> read_opened_runs(const std::filesystem::path& notes);

}  // namespace tp
