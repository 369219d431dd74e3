// Tells that this helper has just been held up. The requests that it then finds may be of any age: others may
// have carried them out long ago, and a run's name in one may have passed on since. A caller that still waits
// asks again.
#pragma once

#include "common/async/inbox.hpp"
#include "common/async/task.hpp"
#include "common/base/result.hpp"

namespace tp {

class PauseWatch {
 public:
  explicit PauseWatch(Loop& loop) : loop_(loop), last_tick_(loop.now()) { scope_.spawn(tick()); }

  [[nodiscard]] Result<> check() const {
    if (loop_.now() < last_tick_ + kLeastPause && loop_.now() >= wary_until_) return {};
    return fail(Code::kUnavailable, "the helper has just been held up");
  }

 private:
  static constexpr Duration kTick = 500ms;
  static constexpr Duration kLeastPause = 3 * kTick;

  Task<> tick() {
    for (;;) {
      co_await sleep(loop_, kTick);
      if (loop_.now() >= std::exchange(last_tick_, loop_.now()) + kLeastPause)
        wary_until_ = loop_.now() + kTick;
    }
  }

  Loop& loop_;
  Instant last_tick_;
  Instant wary_until_ = Instant::min();
  Scope scope_;
};

}  // namespace tp
