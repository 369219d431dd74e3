// Evens out the queues of a burst. A helper with a long queue asks a few others for room, and sends the ranks
// at its tail there. That takes a few messages for each helper rather than for each rank, keeps a step's
// blocks together, and finds new helpers for ranks whose view is old. It also lets the gate know whether
// the others' queues are long.
#pragma once

#include "node/node.hpp"
#include "stage/gate.hpp"
#include "stage/lateness.hpp"
#include "stage/messages.hpp"

namespace tp {

// How many of the asker's bytes a helper should take so that both finish together. 0 if the gain is too small
// to be worth smaller packs, or if the blocks are small and the gain is not sure: it is if the helper is
// idle, or only the asker waits for disks.
uint64_t fair_share(const AskForRoom& asker, Duration own_wait, double own_bytes_per_second, bool sure_gain);

// What to take, even of small blocks, from a queue that will end long after this helper's. A slow link leaves
// its own helper such a queue, and the one that sends its copies there. It is 0 for a young queue, whose
// estimate is poor, and only a part of a long one, so that several helpers share the rest.
uint64_t share_of_lag(const AskForRoom& asker, Duration own_wait, double own_bytes_per_second);

class Balancer {
 public:
  // `open` says whether this helper takes blocks now.
  Balancer(Node& node, Gate& gate, std::function<bool()> open);

  // Call it when an offer has had to wait.
  void wake() { queued_.ring(); }

 private:
  void on_ask(const AskForRoom& request, const Caller& caller);
  Task<> run();
  Task<> ask_next();
  Task<> tell_contemporaries();
  [[nodiscard]] AskForRoom describe_queue() const;

  Node& node_;
  Gate& gate_;
  std::function<bool()> open_;
  uint32_t finger_ = 0;
  std::set<Incarnation> asking_;
  uint64_t moved_bytes_ = 0;              // A share that was worked out before another move is out of date.
  std::map<Instant, uint64_t> promised_;  // Bytes that are on their way here, by when they should have come.
  Lateness lateness_;
  Bell queued_;
  Scope scope_;
};

}  // namespace tp
