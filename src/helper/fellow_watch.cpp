#include "helper/fellow_watch.hpp"

namespace tp {
namespace {

constexpr Duration kLookInterval = 250ms;
constexpr int kClosuresOfTheGone = 2;  // The link that was open, and then a new one.

}  // namespace

FellowWatch::FellowWatch(Node& node, std::function<void()> on_gone)
    : node_(node), on_gone_(std::move(on_gone)), directory_changed_(node.loop) {
  node_.directory.observe([bell = directory_changed_] { bell.ring(); });
  scope_.spawn(watch());
}

bool FellowWatch::has_gone_member(const RunEntry& run) const {
  return std::ranges::any_of(run.ledger.members, [this](const Identity& member) {
    const auto fellow = fellows_.find(member.incarnation);
    return fellow != fellows_.end() && fellow->second.closures >= kClosuresOfTheGone;
  });
}

Task<> FellowWatch::watch() {
  for (;;) {
    look();
    if (fellows_.empty()) co_await directory_changed_;
    co_await sleep(node_.loop, kLookInterval);
  }
}

void FellowWatch::look() {
  const std::map<Incarnation, Fellow> before = std::exchange(fellows_, {});
  for (const auto& [id, run] : node_.directory.runs()) {
    const std::vector<Identity>& members = run->ledger.members;
    if (std::ranges::count(members, node_.self.incarnation, &Identity::incarnation) == 0) continue;
    for (const Identity& member : members) {
      if (member.id == node_.self.id || !node_.directory.is_active(member.incarnation)) continue;
      if (fellows_.contains(member.incarnation)) continue;
      const auto known = before.find(member.incarnation);
      const bool closed = known != before.end() && !node_.rpc.is_open(known->second.link);
      const int closures = closed ? known->second.closures + 1 : 0;
      fellows_[member.incarnation] = {node_.peers.link(member.address), closures};
      if (closures == kClosuresOfTheGone) on_gone_();
    }
  }
}

}  // namespace tp
