#include "stage/jam_watch.hpp"

#include "ledger/messages.hpp"
#include "stage/messages.hpp"

namespace tp {
namespace {

constexpr Duration kPause = 150ms;
constexpr Duration kPatience = 2s;

// A ledger that is parked, or whose members are gone, is late for a reason of its own. Waiting for it would
// only hold up the other runs.
bool has_live_quorum(const Directory& directory, const LedgerConfig& ledger) {
  const auto is_live = [&](const Identity& member) {
    const HelperEntry* helper = directory.helper(member.incarnation);
    if (helper == nullptr) return false;
    const HelperState state = directory.state_of(*helper);
    return state == HelperState::kActive || state == HelperState::kDraining;
  };
  return static_cast<size_t>(std::ranges::count_if(ledger.members, is_live)) >= kQuorum;
}

}  // namespace

JamWatch::JamWatch(Node& node, std::function<void()> on_passed)
    : node_(node), on_passed_(std::move(on_passed)), passed_(node.loop) {
  node_.rpc.serve<AreRoundsLate>(Access::kPoolKey, [this](AreRoundsLate /*request*/, const Caller& caller) {
    caller.expedite_next();
    caller.reply(jam_.is_late(node_.loop.now()));
  });
}

Task<> JamWatch::watch_round(RunId run) {
  if (!node_.in_crowd()) co_return;
  co_await sleep(node_.loop, Jam::kLateRound);
  if (jam_.note_late_round(node_.loop.now())) scope_.spawn(hold(std::move(run)));
}

Task<> JamWatch::passed() {
  while (jam_.holds()) co_await passed_.until(Instant::max());
}

Task<> JamWatch::hold(RunId run) {
  node_.count("jam_held");
  for (;;) {
    const Duration took = co_await poll_members(run);
    jam_.note_poll(node_.loop.now(), took);
    if (!jam_.holds()) break;
    co_await sleep(node_.loop, jittered(node_.loop, kPause));
  }
  passed_.notify();
  on_passed_();
}

// Gives the time until a quorum has answered or failed.
Task<Duration> JamWatch::poll_members(RunId run) {
  const RunRef entry = node_.directory.run(run);
  if (!entry || !has_live_quorum(node_.directory, entry->ledger)) co_return 0ms;
  const Instant asked = node_.loop.now();
  const Inbox<bool> answered(node_.loop);
  for (const Identity& member : entry->ledger.members) {
    const LinkId link = node_.peers.link(member.address);
    node_.rpc.call(link, AreRoundsLate{}, {.patience = kPatience},
                   [this, answered, other = member.id != node_.self.id](const Result<bool>& late) {
                     if (other && late) jam_.note_word(node_.loop.now(), *late);
                     answered.push(true);
                   });
  }
  for (size_t i = 0; i < kQuorum; ++i) co_await answered;
  co_return node_.loop.now() - asked;
}

}  // namespace tp
