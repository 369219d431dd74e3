// What the store has of a run, for its writers. Thousands may ask, so one helper reads for all of them, one
// look at a time. Each caller gets a look that began after its call.
#pragma once

#include "helper/node/node.hpp"

namespace tp {

struct RunMarks {
  bool is_there = false;  // With this uid.
  // The rest only with marks.
  std::string owner;
  bool is_closed = false;
  bool is_finished = false;
  StepIndex end = 0;  // Past its last published step, if it is finished and the look names a last step.
  std::set<StepRemark> remarks;  // If it is closed.
  MSGPACK_DEFINE(is_there, owner, remarks, is_closed, is_finished, end)
};

struct LookAtRun {
  static constexpr uint16_t kType = 95;
  using Reply = RunMarks;
  RunId run;
  bool with_marks = false;
  std::optional<StepIndex> last;  // As a writer says.
  auto operator<=>(const LookAtRun&) const = default;
  MSGPACK_DEFINE(run, with_marks, last)
};

class RunLooks {
 public:
  static constexpr Duration kLongestRest = 100ms;  // Between two looks, when many call.

  explicit RunLooks(Node& node);

  // If the first reader fails or is silent, others look too.
  Inbox<Result<RunMarks>> look(LookAtRun request);

 private:
  using Done = std::function<void(const Result<RunMarks>&)>;

  [[nodiscard]] std::vector<Identity> readers_of(const RunId& run) const;
  Task<> pursue(LookAtRun request, Done done);
  void enqueue(const LookAtRun& request, Done done);
  Task<> serve(LookAtRun request);

  Node& node_;
  std::map<LookAtRun, std::vector<Done>> waiting_;  // For the next look.
  Scope scope_;
};

}  // namespace tp
