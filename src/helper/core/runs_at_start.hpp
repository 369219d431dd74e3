// A page of records that cannot be read may hold the only copy of a saved block, and nothing shows what it
// held. But it was written before this start, for a run that the store then marked as unfinished. Once each
// of those has been put away with nothing unpublished, the page is not needed.
#pragma once

#include "helper/node/node.hpp"

namespace tp {

class RunsAtStart {
 public:
  // It looks at the store only while `is_wanted` gives true.
  RunsAtStart(Node& node, std::function<bool()> is_wanted);

  // False too if the store does not tell.
  Task<bool> are_finished();

 private:
  Task<> watch(std::function<bool()> is_wanted);

  Node& node_;
  std::optional<std::set<std::string>> unfinished_;
  Scope scope_;
};

}  // namespace tp
