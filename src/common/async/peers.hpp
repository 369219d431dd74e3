// A process's links to helpers.
#pragma once

#include "common/async/rpc.hpp"

namespace tp {

// Each kind has its own socket, so that a control message never queues behind block data.
enum class Traffic : uint8_t { kControl, kBulk, kAnalysis, kRebuild };

class Peers {
 public:
  explicit Peers(Rpc& rpc) : rpc_(rpc) {}

  // Connects if need be.
  LinkId link(const Address& address, Traffic traffic = Traffic::kControl);
  // Closes a link that has gone silent. TCP would take many seconds to notice that a cut has healed.
  void reset(LinkId link) { rpc_.close(link); }
  // After a call has timed out: does so if the wait was long, and nothing else came meanwhile either.
  void reset_if_dead(LinkId link, Duration waited);
  // Closes the links to a helper that has restarted, unless they have lately been in use.
  void reset_old(const Address& address);

 private:
  Rpc& rpc_;
  std::map<std::pair<Address, Traffic>, LinkId> links_;
  size_t prune_at_ = 0;
};

}  // namespace tp
