#include "helper/core/queue_probe.hpp"

#include <numeric>

#include "common/env/address.hpp"
#include "common/protocol/pulse.hpp"
#include "common/protocol/send.hpp"
#include "common/protocol/tuning.hpp"

namespace tp {

// A queue comes and goes with each burst, so one look says little.
std::optional<uint32_t> QueueProbe::queue_ms() {
  constexpr size_t kLeastLooks = 4;
  wanted_until_ = node_.loop.now() + kMemory;
  if (!std::exchange(is_looking_, true)) scope_.spawn(keep_looking());
  if (queues_.size() < kLeastLooks) return std::nullopt;
  return as_ms(std::reduce(queues_.begin(), queues_.end()) / std::ssize(queues_));
}

Task<> QueueProbe::keep_looking() {
  while (node_.loop.now() < wanted_until_) {
    co_await look();
    co_await sleep(node_.loop, kLeastWait / 2);
  }
  queues_.clear();
  is_looking_ = false;
}

// A fellow that does not answer may be dead or paused, which says nothing of links.
Task<> QueueProbe::look() {
  constexpr size_t kMostLooks = 16;
  std::vector<Address> elsewhere;
  for (const HelperEntry* helper : node_.directory.ring()) {
    const Address& address = helper->identity.address;
    if (host_of(address) != host_of(node_.self.address)) elsewhere.push_back(address);
  }
  if (elsewhere.empty()) co_return;
  const Address& fellow = elsewhere[node_.loop.random() % elsewhere.size()];
  const Inbox<Answer<NoReply>> answers(node_.loop);
  const Instant began = node_.loop.now();
  node_.ask(fellow, Ping{}, kMemory, answers);
  const Answer<NoReply> answer = co_await answers;
  if (answer.result) queues_.push_back(node_.loop.now() - began - node_.rpc.round_trip());
  if (queues_.size() > kMostLooks) queues_.pop_front();
}

}  // namespace tp
