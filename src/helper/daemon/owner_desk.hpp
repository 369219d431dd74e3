// Deletes and shares results for their owners, who may not write to the store themselves.
#pragma once

#include "common/protocol/access.hpp"
#include "helper/core/view_check.hpp"

namespace tp {

class OwnerDesk {
 public:
  explicit OwnerDesk(Node& node);

 private:
  Task<> mend_when_oldest();
  Task<> look(SeeRun request, Caller caller);
  // `work` takes the store, and gives the reply.
  template <class Work>
  Task<> work_in_turn(Work work, Caller caller);

  Node& node_;
  ViewCheck view_check_{node_};
  std::set<std::string> served_;  // Users. Each has one thread at most, so that none can take them all.
  Scope scope_;
};

}  // namespace tp
