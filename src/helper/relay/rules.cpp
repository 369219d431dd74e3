#include "helper/relay/rules.hpp"

#include "helper/node/spread.hpp"

namespace tp {
namespace {

// Sources that are only slow start it again with each change: a thousand new watches would not help etcd.
constexpr Duration kWaitForOwnWrite = 1s;
// A source hears from etcd with each renewal of its lease, and says so with its next heartbeat.
constexpr Duration kWaitForVouching = 2s + kRelayHeartbeat;

}  // namespace

std::vector<Identity> choose_relays(const Directory& directory, size_t count) {
  std::vector<const Identity*> candidates;
  for (const HelperEntry* helper : directory.by_age()) candidates.push_back(&helper->identity);
  return spread_over_domains(candidates, count);
}

std::vector<Identity> choose_sources(const std::vector<Identity>& candidates, Incarnation self,
                                     size_t count) {
  std::vector<const Identity*> order;
  order.reserve(candidates.size());
  for (const Identity& candidate : candidates) order.push_back(&candidate);
  std::ranges::sort(order, {}, [self](const Identity* candidate) {
    return checksum(bytes_of(candidate->address), static_cast<uint64_t>(self));
  });
  return spread_over_domains(order, count);
}

void Lag::etcd_has(Revision revision, Instant now) {
  if (shown_ > vouched_) return;
  shown_ = revision;
  shown_at_ = now;
}

void Lag::wrote(Revision revision, Instant now) {
  if (written_ <= relayed_) stuck_since_ = now;
  written_ = std::max(written_, revision);
}

void Lag::source_has(Revision revision, Revision heard, Instant now) {
  if (revision > relayed_) stuck_since_ = now;
  relayed_ = std::max(relayed_, revision);
  vouched_ = std::max({vouched_, revision, heard});
}

Instant Lag::overdue_at() const {
  return std::min(written_ > relayed_ ? stuck_since_ + kWaitForOwnWrite : Instant::max(),
                  shown_ > vouched_ ? shown_at_ + kWaitForVouching : Instant::max());
}

}  // namespace tp
