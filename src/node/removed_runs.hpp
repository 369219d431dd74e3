// The runs that the store has just been found not to have. A copy of etcd cannot tell that, since it may lag.
// A folder can be put back, so a finding soon lapses.
#pragma once

#include <map>

#include "env/loop.hpp"
#include "format/run_id.hpp"

namespace tp {

class RemovedRuns {
 public:
  void note(const RunId& run, Instant now) {
    std::erase_if(found_, [&](const auto& item) { return item.second + kLasts < now; });
    found_[run] = now;
  }

  // What to tell a sender of a run that this helper's copy of etcd lacks. `unknown` has it try again.
  [[nodiscard]] Error refusal(const RunId& run, Error unknown, Instant now) const {
    const auto found = found_.find(run);
    return found != found_.end() && now <= found->second + kLasts ? removed_error(run) : std::move(unknown);
  }

 private:
  static constexpr Duration kLasts = 2s;  // Longer than a sender rests between tries.
  std::map<RunId, Instant> found_;
};

}  // namespace tp
