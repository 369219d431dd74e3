// Reads what senders and helpers say of pieces, and counts the shapes that a sweep must have seen.
#pragma once

#include "checks/history.hpp"

namespace tp::sim {

class SendChecks {
 public:
  explicit SendChecks(History& history);

 private:
  void on_request(const Site& from, const Site* to, const Frame& request);
  void on_reply(const Site& from, const Frame& request, const Frame& reply);

  Scheduler& scheduler_;
  std::map<uint64_t, Duration> offered_;  // Pieces that need credit, by number.
};

}  // namespace tp::sim
