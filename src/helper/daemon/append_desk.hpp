// Answers ListRunEnds.
#pragma once

#include "common/protocol/run_ends.hpp"
#include "helper/node/node.hpp"

namespace tp {

class AppendDesk {
 public:
  explicit AppendDesk(Node& node);

 private:
  using Key = std::pair<ListRunEnds, std::string>;  // With the user.

  Task<> serve(Key key, Principal who);

  Node& node_;
  std::map<Key, std::vector<Caller>>
      queues_;  // A job's ranks share a look that begins after they have asked.
  Scope scope_;
};

}  // namespace tp
