// Answers ListRunEnds and FindMarkedStep.
#pragma once

#include "common/protocol/run_ends.hpp"
#include "helper/node/node.hpp"

namespace tp {

class AppendDesk {
 public:
  explicit AppendDesk(Node& node);

 private:
  // By request and user. A job's ranks share a look that begins after they have asked.
  template <class Request>
  using Queues = std::map<std::pair<Request, std::string>, std::vector<Caller>>;

  template <class Request>
  void serve(Queues<Request>& queues);
  template <class Request>
  Task<> answer(Queues<Request>& queues, Request request, Principal who);

  Node& node_;
  Queues<ListRunEnds> listings_;
  Queues<FindMarkedStep> searches_;
  Scope scope_;
};

}  // namespace tp
