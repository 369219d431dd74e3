// Calls to helpers that report progress while they write to the store.
//
// Giving up on one costs extra packs. That is right if it is paused, but only adds to the load if the whole
// pool is slow. So the silence that is borne grows with how late others have been heard.
#pragma once

#include "common/async/task.hpp"
#include "helper/hold/messages.hpp"

namespace tp {

class WritingPatience {
 public:
  WritingPatience(Loop& loop, Rpc& rpc) : loop_(loop), rpc_(rpc) {}

  [[nodiscard]] Duration now() const { return std::min(kLeast + 6 * *lateness_, kMost); }

  template <class Request>
  Task<Result<typename Request::Reply>> ask(LinkId link, Request request) {
    using Outcome = Result<typename Request::Reply>;
    const Inbox<std::optional<Outcome>> news(loop_);
    const auto heard = std::make_shared<Instant>(loop_.now());
    // An answer that comes after this task has given up still tells of the pool.
    const auto hear = [&loop = loop_, lateness = lateness_, heard] {
      const Duration late = loop.now() - std::exchange(*heard, loop.now()) - kWritingHeartbeat;
      *lateness += (std::max<Duration>(late, 0s) - *lateness) / 8;
    };
    CallOptions options{kMost, {}, [hear, news](uint64_t /*progress*/) {
                          hear();
                          news.push(std::nullopt);
                        }};
    rpc_.call(link, request, std::move(options), [hear, news](Outcome outcome) {
      if (outcome) hear();
      news.push(std::move(outcome));
    });
    for (Instant due = *heard + now(); loop_.now() < due;) {
      std::optional<std::optional<Outcome>> item = co_await news.until(due);
      if (item && *item) co_return std::move(**item);
      // A loop that runs late may not have read the answer yet.
      const bool held_up = loop_.now() - due > kLeast / 8;
      due = std::max(*heard + now(), held_up ? loop_.now() + kWritingHeartbeat : Instant::min());
    }
    co_return fail(Code::kTimeout, "no answer within {} ms", to_ms(now()));
  }

 private:
  static constexpr Duration kLeast = 300ms;
  static constexpr Duration kMost = 2s;

  Loop& loop_;
  Rpc& rpc_;
  std::shared_ptr<Duration> lateness_ = std::make_shared<Duration>(0);
};

}  // namespace tp
