// The plain processes of a job share a run, and have no ranks by which a second attempt could be told from
// the first. But a program that begins after another writer has ended is no peer of that one. So each notes
// when it was alive, in a file that the job's first process holds. Only its machine sees that.
#pragma once

#include <map>

#include "common/base/result.hpp"
#include "common/format/run_id.hpp"
#include "rank/launch/origin.hpp"

namespace tp {

// For `tidepool run`. The file lasts as long as this process, also through exec. Gives the job's variables.
std::map<std::string, std::string> start_program_log(const std::string& job);

// True if this process's program began after another that had opened the run had ended.
bool follows_another_program(const RunId& run, const Surroundings& surroundings);
// This process's program has the run open, and is alive now.
void log_program(const RunId& run, const Surroundings& surroundings);

}  // namespace tp
