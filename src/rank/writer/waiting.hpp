// What the parts of a Writer share.
#pragma once

#include <future>

#include "common/base/result.hpp"
#include "rank/writer/interruption.hpp"

namespace tp {

inline Instant now() { return std::chrono::steady_clock::now(); }

inline tl::unexpected<Error> closed() {
  return fail(Code::kClosed, "the connection to the pool has been closed");
}

// Calls `start` with a callback, and waits for its argument.
template <class T, class Start>
Result<T> wait_for_answer(Start start) {
  const auto answer = std::make_shared<std::promise<Result<T>>>();
  auto future = answer->get_future();
  start([answer](Result<T> result) { answer->set_value(std::move(result)); });
  {
    const Activity sleeping(Activity::kAtRest);
    future.wait();
  }
  return future.get();
}

}  // namespace tp
