// How a sealed ledger gets its successor while etcd is away. The choice is one round of Paxos, whose ballot
// is a driver's turn. A driver prepares at both etcd and the old members, so that either may accept.
#pragma once

#include "ledger/messages.hpp"
#include "node/node.hpp"

namespace tp {

// What a driver keeps from one attempt to the next.
struct Turn {
  Revision base = 0;    // Of the run's entry.
  Revision number = 0;  // Of its intent. No swap of an earlier turn can win any more.
  // Installed in full, and perhaps sent to etcd. A swap that has failed may have won.
  std::optional<LedgerConfig> offered;
  bool is_nominee = false;    // Its members have pledged, and the old ones may have chosen it.
  bool store_agrees = false;  // The store was read after the seal, and knew of no later ledger.
};

// Has the old members choose the turn's offer. True if they have, which etcd is then bound to follow.
Task<bool> elect(Node& node, RunRef run, Turn& turn, Duration patience);

// Tells the old and new members that `next` has won.
void announce(Node& node, const RunEntry& run, const LedgerConfig& next);

// Asks the members of `run` whether they know of a successor, and notes it as hearsay.
Task<> ask_for_successor(Node& node, RunRef run, Duration patience);

}  // namespace tp
