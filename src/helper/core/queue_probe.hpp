// A sender whose packets queue cannot tell whether that is on its own link or on the helpers'. A helper can:
// its packets to other machines of the pool do not cross the sender's link. It looks only when it is asked.
#pragma once

#include <deque>

#include "helper/node/node.hpp"

namespace tp {

class QueueProbe {
 public:
  explicit QueueProbe(Node& node) : node_(node) {}

  // As in PulseAnswer. It goes on looking for a while after each call.
  std::optional<uint32_t> queue_ms();

 private:
  Task<> keep_looking();
  Task<> look();

  Node& node_;
  bool is_looking_ = false;
  Instant wanted_until_;
  std::deque<Duration> queues_;  // At the last looks.
  Scope scope_;
};

}  // namespace tp
