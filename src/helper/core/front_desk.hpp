// Answers senders on the view, and on opening a run.
#pragma once

#include "common/protocol/send.hpp"
#include "helper/core/opener.hpp"

namespace tp {

class FrontDesk {
 public:
  FrontDesk(Node& node, Opener& opener);

 private:
  Task<> answer_open(Open request, Caller caller);

  Node& node_;
  Opener& opener_;
  Scope scope_;
};

}  // namespace tp
