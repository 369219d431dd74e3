// What `tidepool run` and the processes of its job tell each other.
#pragma once

#include <filesystem>
#include <map>

#include "common/format/run_id.hpp"
#include "rank/launch/origin.hpp"

namespace tp {

// Names the run of a program that does not.
constexpr const char* kRunVariable = "TIDEPOOL_RUN";

// For the job's launcher. `notes` is an empty folder.
std::map<std::string, std::string> job_variables(const std::string& run, const std::filesystem::path& notes,
                                                 const Surroundings& surroundings,
                                                 const std::vector<std::string>& command = {});

struct GivenRun {
  std::string run;         // Empty if the variables name none.
  bool has_judge = false;  // The process is part of a job of `tidepool run`.
};
// A batch job that was submitted from such a job inherits the variables, but is no part of it.
GivenRun given_run(const Surroundings& surroundings);

struct OpenedRun {
  std::string pool_file;
  RunId run;
  auto operator<=>(const OpenedRun&) const = default;
  MSGPACK_DEFINE(pool_file, run)
};
// For a process that has a judge. It has an effect only where the folder for notes can be seen.
// False if the judge cannot find the run, by the note or by the job's name.
bool note_opened_run(const OpenedRun& opened, const Surroundings& surroundings);
void forget_opened_run(const OpenedRun& opened, const Surroundings& surroundings);
std::vector<OpenedRun> read_opened_runs(const std::filesystem::path& notes);

}  // namespace tp
