#include "stage/partner_watch.hpp"

namespace tp {
namespace {

constexpr Duration kLookInterval = 100ms;
constexpr int kLooksForEachScan = 20;  // Of all holdings, to see whether the watch is still needed.

bool is_shared_with(const Held& held, Incarnation partner) {
  return held.role != Held::Role::kStaging && std::ranges::count(held.partners, partner) > 0;
}

}  // namespace

void PartnerWatch::watch_partners_of(const Held& held) {
  for (const Incarnation partner : held.partners) {
    if (watched_.insert(partner).second) scope_.spawn(watch(partner));
  }
}

bool PartnerWatch::is_up(Incarnation partner) const {
  const HelperEntry* helper = node_.directory.helper(partner);
  if (helper == nullptr) return false;
  const HelperState state = node_.directory.state_of(*helper);
  return state != HelperState::kSilent && state != HelperState::kLost;
}

bool PartnerWatch::shares_any(Incarnation partner) const {
  for (const auto& [step, batch] : holdings_.batches()) {
    for (const auto& [id, held] : batch) {
      if (is_shared_with(*held, partner)) return true;
    }
  }
  return false;
}

Task<> PartnerWatch::watch(Incarnation partner) {
  std::optional<LinkId> link;
  if (is_up(partner)) link = node_.peers.link(node_.directory.helper(partner)->identity.address);
  for (int looks = 1;; ++looks) {
    co_await sleep(node_.loop, kLookInterval);
    if (!link || !node_.rpc.is_open(*link) || !is_up(partner)) break;
    if (looks % kLooksForEachScan == 0 && !shares_any(partner)) break;
  }

  for (const auto& [step, batch] : holdings_.batches()) {
    for (const auto& [id, held] : batch) {
      if (is_shared_with(*held, partner)) alone_(held);
    }
  }
  watched_.erase(partner);
}

}  // namespace tp
