// Answers AwaitNews. It reads a member's count in memory while anyone waits, so publishing does no work for
// readers.
#pragma once

#include "common/protocol/news.hpp"
#include "helper/ledger/members.hpp"

namespace tp {

class NewsDesk {
 public:
  NewsDesk(Node& node, Members& members);

 private:
  struct Waiter {
    Caller caller;
    StepIndex known = 0;
    Instant due;
  };

  void take(const AwaitNews& request, const Caller& caller);
  [[nodiscard]] News news_of(const RunId& id) const;
  Task<> serve(RunId id);

  Node& node_;
  Members& members_;
  std::map<RunId, std::deque<Waiter>> waiters_;  // Oldest first, so by `known` too.
  Scope scope_;
};

}  // namespace tp
