// The verdict on a job that has ended, which none of its ranks can give. Each fault is named on standard
// error.
#pragma once

#include <set>

#include "common/pool/pool_file.hpp"
#include "common/protocol/admin.hpp"
#include "rank/launch/job.hpp"

namespace tp::cli {

class JobCheck {
 public:
  explicit JobCheck(std::string command) : command_(std::move(command)) {}

  void say(const std::string& text) const;
  // It waits while the pool publishes the run's complete steps. `may_have_other_jobs`: a gap is no fault
  // while a writer has the run open.
  void check_run(const OpenedRun& opened, bool may_have_other_jobs);
  // Follows check_run(). Each launch of the job has had a run of its own, which is wrong if they were to
  // write one between them. That is ruled out only if each has finished its run.
  void check_launches(const std::string& job);
  void note_unchecked(const Error& why);
  // For the command to exit with.
  [[nodiscard]] int status() const { return status_; }

 private:
  void note(const Result<>& checked);

  std::string command_;
  std::map<OpenedRun, bool> is_finished_;
  int status_ = 0;
};

// Adds the pool's runs, of any simulation, whose names begin with `beginning`.
Result<> add_runs_named(const std::string& beginning, const std::string& pool_file,
                        std::set<OpenedRun>& runs);

}  // namespace tp::cli
