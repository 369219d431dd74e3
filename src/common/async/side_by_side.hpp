#pragma once

#include "common/async/inbox.hpp"
#include "common/async/task.hpp"

namespace tp {

// Awaits `work(index)` for each index below `count`, at most `at_once` at a time.
template <class Work>
Task<> side_by_side(Loop& loop, size_t count, size_t at_once, const Work& work) {
  size_t next = 0;
  const Inbox<std::monostate> ended(loop);
  const auto work_through = [&]() -> Task<> {
    while (next < count) {
      const size_t index = next++;
      co_await work(index);
    }
    ended.push({});
  };
  Scope workers;
  size_t awaited = std::min(count, at_once);
  for (size_t i = 0; i < awaited; ++i) workers.spawn(work_through());
  for (; awaited > 0; --awaited) co_await ended;
}

}  // namespace tp
