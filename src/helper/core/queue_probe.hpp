// A sender whose packets queue cannot tell whether that is on its own link or on the helpers'. A helper can:
// its packets to other machines of the pool do not cross the sender's link. It looks only when it is asked.
#pragma once

#include "helper/node/node.hpp"

namespace tp {

class QueueProbe {
 public:
  explicit QueueProbe(Node& node) : node_(node) {}

  // As in PulseAnswer. It also begins the next look, if that is due.
  std::optional<uint32_t> queue_ms();

 private:
  Task<> look();

  Node& node_;
  bool is_looking_ = false;
  std::optional<Instant> looked_;
  std::optional<uint32_t> queue_ms_;
  Scope scope_;
};

}  // namespace tp
