// The runs that have just been found to be gone from the store, or to be another pool's. A copy of etcd
// cannot tell that, since it may lag. Either can end at any time, so a finding soon lapses.
#pragma once

#include <map>

#include "common/env/loop.hpp"
#include "common/format/run_id.hpp"

namespace tp {

class RemovedRuns {
 public:
  void note(const RunId& run, Error why, Instant now) {
    std::erase_if(found_, [&](const auto& item) { return item.second.first + kLasts < now; });
    found_[run] = {now, std::move(why)};
  }

  // What to tell a sender of a run that this helper's copy of etcd lacks. `unknown` has it try again.
  [[nodiscard]] Error refusal(const RunId& run, const Error& unknown, Instant now) const {
    const auto found = found_.find(run);
    return found != found_.end() && now <= found->second.first + kLasts ? found->second.second : unknown;
  }

 private:
  static constexpr Duration kLasts = 2s;  // Longer than a sender rests between tries.
  std::map<RunId, std::pair<Instant, Error>> found_;
};

}  // namespace tp
