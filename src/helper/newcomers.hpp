// Which runs have been declared in the last minute. Their ranks have no earlier step to time their calls by.
// No I/O.
#pragma once

#include <deque>

#include "env/kv.hpp"
#include "env/loop.hpp"

namespace tp {

class Newcomers {
 public:
  // The helper's copy of etcd has reached `revision`. What its first copy holds counts as old.
  void note(Instant now, Revision revision) {
    forget_old(now);
    if (old_ == 0) old_ = revision;
    seen_.emplace_back(now, revision);
  }

  // Runs that were created after this revision are new.
  Revision last_old(Instant now) {
    forget_old(now);
    return old_;
  }

 private:
  void forget_old(Instant now) {
    for (; !seen_.empty() && now - seen_.front().first > 1min; seen_.pop_front()) old_ = seen_.front().second;
  }

  Revision old_ = 0;
  std::deque<std::pair<Instant, Revision>> seen_;
};

}  // namespace tp
