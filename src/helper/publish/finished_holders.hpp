// Which records of a step that is not yet complete to have written now. No I/O.
//
// A holder cannot tell whether more will come, but the votes show it. Without this, most of a step would
// reach the store only after its last block.
#pragma once

#include <map>
#include <set>
#include <span>

#include "helper/ledger/messages.hpp"

namespace tp {

// A holder that gets no block of a step for this long is taken to have all that it will get.
constexpr Duration kLull = 500ms;

class FinishedHolders {
 public:
  // `least` records are worth a round of packs.
  explicit FinishedHolders(size_t least) : least_(least) {}

  // Call it every kLull with all of the step's votes. Gives those whose holder has had none since the last
  // call and has enough for a file, if they are enough in all. No vote is given twice.
  std::vector<const Vote*> take(std::span<const Vote> votes);
  // Those that take() has not given.
  [[nodiscard]] std::vector<const Vote*> rest(std::span<const Vote> votes) const;

 private:
  size_t least_;
  std::map<Incarnation, size_t> waiting_;  // For each holder, the votes that were left at the last call.
  std::set<Slot> taken_;
};

}  // namespace tp
