#include "hold/stand_in.hpp"

namespace tp {
namespace {

constexpr uint64_t kMostParcelBytes = uint64_t{4} << 20;

// Of records that lack a copy.
std::vector<std::vector<HeldRef>> parcels_of(const Node& node, const std::vector<HeldRef>& records) {
  const auto lives = [&](Incarnation partner) { return node.directory.is_active(partner); };
  std::vector<std::vector<HeldRef>> parcels;
  uint64_t bytes = 0;
  for (const HeldRef& held : records) {
    if (held->role != Held::Role::kPacker) continue;
    // A drainer counts on no earlier partner, which may be draining too and counting on this helper.
    if (!node.draining && std::ranges::any_of(held->partners, lives)) continue;
    if (parcels.empty() || bytes + held->size > kMostParcelBytes) {
      parcels.emplace_back();
      bytes = 0;
    }
    bytes += held->size;
    parcels.back().push_back(held);
  }
  return parcels;
}

void tell_partners(Node& node, const StepName& step, std::span<const HeldRef> records, Incarnation holder) {
  for (auto& [address, versions] : by_partner(node.directory, records))
    node.rpc.tell(node.peers.link(address), PassedOn{step, std::move(versions), holder});
}

}  // namespace

Task<> keep_safe(Node& node, Holdings& holdings, const DepotHooks& hooks, StepName step) {
  if (node.directory.ring().size() < kCopies) co_return;
  const bool leaving = node.draining;
  const std::vector<std::vector<HeldRef>> parcels = parcels_of(node, holdings.of(step));
  for (const std::vector<HeldRef>& parcel : parcels) {
    Loaded loaded = co_await holdings.load(parcel);
    if (loaded.held.empty()) continue;
    const size_t copies = leaving ? kCopies : 1;
    const Holders besides;
    const Result<Holders> holders =
        co_await hooks.copy_elsewhere(std::move(loaded.records), copies, besides, !leaving);
    if (!holders) break;
    node.count(leaving ? "record_passed_to_peers" : "record_repaired", loaded.held.size());
    if (leaving) tell_partners(node, step, loaded.held, holders->front());
    for (const HeldRef& held : loaded.held) {
      held->add_partners(*holders);
      if (leaving) holdings.drop(held);
    }
  }
}

}  // namespace tp
