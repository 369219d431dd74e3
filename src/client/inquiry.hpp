// Asks a third helper whether the two that have held a block up are one, which has restarted at another
// address. A rank takes two for an overload and waits for long, and its own view cannot tell.
#pragma once

#include "client/rank.hpp"

namespace tp {

class Inquiry {
 public:
  // It asks only if it still exists a moment later. It may open a connection if it `may_connect`.
  Inquiry(Rank& rank, IsOneFault question, bool may_connect);

  [[nodiscard]] bool found_one_fault() const { return found_one_fault_; }
  // When found_one_fault() is next worth a look.
  [[nodiscard]] Instant next_look() const;

 private:
  Task<> ask(bool may_connect);
  [[nodiscard]] Address witness(bool may_connect) const;

  Rank& rank_;
  IsOneFault question_;
  Instant ask_at_;
  bool found_one_fault_ = false;
  Scope scope_;
};

}  // namespace tp
