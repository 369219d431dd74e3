// A job's real sessions and shared uplinks. They ask a CountedPool what the writing library would.
#pragma once

#include "common/async/task.hpp"
#include "counted_pool.hpp"
#include "rank/client/session.hpp"

namespace tp::testing {

struct JobShape {
  uint32_t ranks = 1;
  uint32_t ranks_on_a_machine = 128;
  Duration start_spread{0};  // Its ranks start, and finish, at random in this time.
  Duration send_gap{0};      // Between one rank's block of a step and the next rank's.
  std::string user = "user";
};

// Each call only begins its work. The pool must not run again once a job is destroyed.
class CountedJob {
 public:
  // Every rank opens the run and takes its seat.
  CountedJob(CountedPool& pool, std::string name, JobShape shape);
  CountedJob(const CountedJob&) = delete;
  CountedJob& operator=(const CountedJob&) = delete;
  ~CountedJob();

  void send_step();
  void skip_step() { ++steps_; }
  void finish();

  [[nodiscard]] const Declaration& declaration() const { return declaration_; }
  [[nodiscard]] bool is_idle() const { return scope_.running() == 0; }
  [[nodiscard]] bool is_published() const;  // Up to the last step that it has sent.

  std::vector<std::string> troubles;  // Errors, and sends that ended in doubt.
  Duration worst_stall{0};
  Duration last_rank_stall{0};

 private:
  struct Machine;
  struct Rank;

  template <class Request>
  Task<Result<typename Request::Reply>> ask(Rank& rank, Request request);
  Task<> start(Rank& rank);
  Task<> send(Rank& rank, StepIndex step);
  Task<> visit(Rank& rank, std::optional<StepIndex> last);

  CountedPool& pool_;
  JobShape shape_;
  Declaration declaration_;
  StepIndex steps_ = 0;
  std::vector<std::unique_ptr<Machine>> machines_;
  std::vector<std::unique_ptr<Rank>> ranks_;
  Scope scope_;
};

// Jobs that do each thing at the same time. Each call returns when all have done it, and the pool is calm.
class CountedJobs {
 public:
  explicit CountedJobs(CountedPool& pool) : pool_(pool) {}

  void launch(const std::vector<JobShape>& shapes);
  void send_step();
  void finish();

  std::list<CountedJob> jobs;

 private:
  void settle();

  CountedPool& pool_;
};

}  // namespace tp::testing
