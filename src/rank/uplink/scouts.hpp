// Finds a helper whose machine is on, among many that have been switched off. It only connects, to four times
// as many in each wave, so helpers that are merely busy get no further questions.
#pragma once

#include <set>

#include "common/async/rpc.hpp"
#include "common/protocol/view.hpp"

namespace tp {

class Scouts {
 public:
  Scouts(Loop& loop, Rpc& rpc) : loop_(loop), rpc_(rpc) {}
  Scouts(const Scouts&) = delete;
  Scouts& operator=(const Scouts&) = delete;
  ~Scouts();

  // Call it again and again. It gives each that has accepted a connection once, or else nothing.
  Address look(const View& view, const std::vector<Address>& seeds);

 private:
  void send(const Address& address);

  Loop& loop_;
  Rpc& rpc_;
  std::set<Address> visited_;
  std::map<LinkId, Address> out_;
  Instant next_wave_ = Instant::min();
};

}  // namespace tp
