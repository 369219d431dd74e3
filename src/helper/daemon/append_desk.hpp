// Answers ListRunEnds, FindFile and NoteJob.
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
  void take(const NoteJob& note, const Caller& caller);
  Task<> store(NoteJob note, Principal who);

  Node& node_;
  Queues<ListRunEnds> listings_;
  Queues<FindFile> searches_;
  std::map<std::pair<NoteJob, std::string>, Result<bool>> notes_;  // The answers, by note and user.
  Scope scope_;
};

}  // namespace tp
