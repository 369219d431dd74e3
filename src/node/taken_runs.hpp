// The runs that this helper has just found to be another pool's. That can end at any time, so a finding
// answers only the requests that were waiting for it.
#pragma once

#include <map>

#include "env/loop.hpp"
#include "format/declaration.hpp"

namespace tp {

class TakenRuns {
 public:
  // Ignores any outcome but a conflict.
  template <class T>
  void note(const RunId& run, const Result<T>& outcome, Instant now) {
    constexpr Duration kLongestWait = 10s;
    if (outcome || outcome.error().code != Code::kConflict) return;
    std::erase_if(found_, [&](const auto& item) { return item.second.first + kLongestWait < now; });
    found_[run] = {now, outcome.error()};
  }

  [[nodiscard]] Result<> check(const RunId& run, Instant since) const {
    const auto found = found_.find(run);
    if (found == found_.end() || found->second.first < since) return {};
    return fail(found->second.second);
  }

 private:
  std::map<RunId, std::pair<Instant, Error>> found_;
};

}  // namespace tp
