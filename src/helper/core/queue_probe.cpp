#include "helper/core/queue_probe.hpp"

#include "common/env/address.hpp"
#include "common/protocol/pulse.hpp"
#include "common/protocol/send.hpp"
#include "common/protocol/tuning.hpp"

namespace tp {

std::optional<uint32_t> QueueProbe::queue_ms() {
  const Duration age = looked_ ? node_.loop.now() - *looked_ : kMemory;
  if (age >= kMemory) queue_ms_.reset();
  if (!is_looking_ && age >= kLeastWait) scope_.spawn(look());
  return queue_ms_;
}

// A fellow that does not answer may be dead or paused, which says nothing of links.
Task<> QueueProbe::look() {
  std::vector<Address> elsewhere;
  for (const HelperEntry* helper : node_.directory.ring()) {
    const Address& address = helper->identity.address;
    if (host_of(address) != host_of(node_.self.address)) elsewhere.push_back(address);
  }
  looked_ = node_.loop.now();
  if (elsewhere.empty()) co_return;
  is_looking_ = true;
  const Address& fellow = elsewhere[node_.loop.random() % elsewhere.size()];
  const Inbox<Answer<NoReply>> answers(node_.loop);
  // The first may have to wait for a connection.
  for (int ping = 0; ping < 2; ++ping) {
    const Instant began = node_.loop.now();
    node_.ask(fellow, Ping{}, kMemory, answers);
    const Answer<NoReply> answer = co_await answers;
    if (!answer.result) break;
    if (ping == 1) queue_ms_ = as_ms(node_.loop.now() - began - node_.rpc.round_trip());
  }
  looked_ = node_.loop.now();
  is_looking_ = false;
}

}  // namespace tp
