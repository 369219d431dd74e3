// Turns at compressing, for ranks that far outnumber their cores. The kernel shares a core among all that
// want it. So if they all compressed at once, no rank would run in time to answer, nor their uplink. No I/O.
#pragma once

#include <map>
#include <set>

#include "common/async/inbox.hpp"
#include "common/async/task.hpp"
#include "common/env/network.hpp"

namespace tp {

class Turns {
 public:
  using Block = std::pair<LinkId, uint64_t>;  // Its rank and ticket.

  // `at_once` says how many blocks may have a turn.
  Turns(Loop& loop, std::function<size_t()> at_once);

  // The oldest block goes first. False if the rank must ask again, to show that it is not paused.
  Inbox<bool> ask(const Block& block, Instant since);
  // Ends its turn or its wait, if it has one.
  void end(const Block& block);

 private:
  struct Wait {
    Instant since;
    Instant asked;
    Inbox<bool> answer;
  };

  Task<> hand_out();
  void answer(const Block& block, bool has_turn);

  Loop& loop_;
  std::function<size_t()> at_once_;
  std::map<Block, Wait> waits_;
  std::set<std::pair<Instant, Block>> by_age_;
  std::map<Block, Instant> lapses_;  // Of the turns.
  Bell changed_{loop_};
  Scope scope_;
};

}  // namespace tp
