#include "helper/core/fellow_watch.hpp"

namespace tp {
namespace {

constexpr Duration kFellowInterval = 250ms;
constexpr Duration kLongestStart = 60s;  // A process listens before it answers.
constexpr int kClosuresOfTheGone = 2;    // The link that was open, and then a new one.

}  // namespace

FellowWatch::FellowWatch(Node& node, std::function<void()> on_gone)
    : node_(node), on_gone_(std::move(on_gone)), directory_changed_(node.loop) {
  node_.directory.observe([this] {
    for (const RunId& id : node_.directory.changed_runs()) {
      if (const RunRef run = node_.directory.run(id)) add_fellows_of(*run);
    }
    directory_changed_.ring();
  });
  node_.rpc.serve<WhoIsThere>(Access::kPoolKey, [this](WhoIsThere /*question*/, const Caller& caller) {
    caller.reply(node_.self.incarnation);
  });
  scope_.spawn(watch());
}

bool FellowWatch::has_gone_member(const RunEntry& run) const {
  return std::ranges::any_of(run.ledger.members, [this](const Identity& member) {
    const auto fellow = fellows_.find(member.incarnation);
    return fellow != fellows_.end() && fellow->second.closures >= kClosuresOfTheGone;
  });
}

void FellowWatch::add_fellows_of(const RunEntry& run) {
  const std::vector<Identity>& members = run.ledger.members;
  if (std::ranges::count(members, node_.self.incarnation, &Identity::incarnation) == 0) return;
  for (const Identity& member : members) {
    if (member.id != node_.self.id) fellows_.try_emplace(member.incarnation);
  }
}

// A fellow stays one until it leaves the pool. Its link is there anyway, and so no look depends on the runs.
Task<> FellowWatch::watch() {
  for (;;) {
    std::erase_if(fellows_,
                  [this](const auto& item) { return node_.directory.helper(item.first) == nullptr; });
    for (auto& [incarnation, fellow] : fellows_) look_at(*node_.directory.helper(incarnation), fellow);
    if (fellows_.empty()) co_await directory_changed_;
    co_await sleep(node_.loop, kFellowInterval);
  }
}

void FellowWatch::look_at(const HelperEntry& helper, Fellow& fellow) {
  if (!node_.directory.is_active(helper.identity.incarnation)) {
    fellow = {};
    return;
  }
  const bool closed = fellow.is_replaced || (fellow.link != 0 && !node_.rpc.is_open(fellow.link));
  fellow.closures = closed ? fellow.closures + 1 : 0;
  if (const LinkId link = node_.peers.link(helper.identity.address);
      std::exchange(fellow.link, link) != link) {
    const auto note = [this, expected = helper.identity.incarnation](const Result<Incarnation>& found) {
      if (found && *found != expected && fellows_.contains(expected))
        fellows_.at(expected).is_replaced = true;
    };
    node_.rpc.call(link, WhoIsThere(), {.patience = kLongestStart}, note);
  }
  if (fellow.closures == kClosuresOfTheGone) on_gone_();
}

}  // namespace tp
