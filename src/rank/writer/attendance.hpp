// What a process has done with a run, through all its connections. Any thread may use it.
#pragma once

#include <memory>

#include "common/base/digest.hpp"
#include "common/format/visit.hpp"
#include "rank/writer/lasting_marks.hpp"
#include "rank/writer/step_names.hpp"

namespace tp {

struct LastWord;

class Attendance {
 public:
  struct State {
    uint64_t connections = 0;  // That are writing. The process has left once none is.
    uint64_t visits = 0;
    StepIndex begin = kMaxSteps;  // Its blocks are of the steps from here to just below `end`.
    StepIndex end = 0;
    StepNames names;
    std::map<uint32_t, LastingMarks> marks;  // By seat, as its last connection left them.
    bool has_seat = false;
    std::optional<StepIndex> remarked;  // The user has heard of the disputes up to this step,
    std::optional<StepIndex> noticed;   // and of this one's gap.
    // A new block undoes these two.
    bool has_waited = false;  // It has left, and has given the pool its time to publish.
    bool is_checked = false;  // Neither the user nor the pool can learn more when the process exits.
    std::shared_ptr<const LastWord> last_word;
  };

  // The process's one attendance in that run, whichever pool it is of. A forked child starts with none.
  static std::shared_ptr<Attendance> of(const Digest& run);
  // The last words for all runs that have no connection and are not checked. Each is given once.
  static std::vector<std::shared_ptr<const LastWord>> take_last_words();

  // Holds a lock for as long as it lives, as for the expression `attendance.lock()->end`.
  [[nodiscard]] std::unique_ptr<State, void (*)(State*)> lock();

 private:
  State state_;
};

}  // namespace tp
