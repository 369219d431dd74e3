#include "common/async/peers.hpp"

namespace tp {
namespace {

constexpr Duration kLongWait = 750ms;

}  // namespace

LinkId Peers::link(const Address& address, Traffic traffic) {
  const auto known = links_.find({address, traffic});
  if (known != links_.end() && rpc_.is_open(known->second)) return known->second;
  if (links_.size() >= prune_at_) {
    std::erase_if(links_, [this](const auto& entry) { return !rpc_.is_open(entry.second); });
    prune_at_ = 2 * links_.size() + 16;
  }
  return links_[{address, traffic}] = rpc_.open(address);
}

void Peers::reset_old(const Address& address) {
  for (auto known = links_.lower_bound({address, {}}); known != links_.end() && known->first.first == address;
       ++known)
    reset_if_dead(known->second, kLongWait);
}

void Peers::reset_if_dead(LinkId link, Duration waited) {
  if (waited >= kLongWait && rpc_.is_open(link) && rpc_.silence(link) >= waited) reset(link);
}

}  // namespace tp
