#include "stage/balancer.hpp"

#include <bit>

namespace tp {
namespace {

constexpr Duration kLeastGain = 40ms;
constexpr Duration kLeastLag = 300ms;
constexpr Duration kMostTaken = 500ms;
constexpr Duration kLeastPause = 15ms;
constexpr Duration kLongestPause = 500ms;
constexpr Duration kPatience = 500ms;
constexpr Duration kTravelTime = 100ms;
constexpr Duration kTellPeriod = 200ms;

// A rank's move costs more than such a block, and parts it from its neighbours, whose messages go in batches.
bool has_small_blocks(const AskForRoom& asker) {
  return asker.bytes < asker.offers * 16 * kBlockOverheadBytes;
}

}  // namespace

uint64_t fair_share(const AskForRoom& asker, Duration own_wait, double own_bytes_per_second, bool sure_gain) {
  if (has_small_blocks(asker) && !sure_gain) return 0;
  const Duration wait = asker.wait_ms * 1ms;
  if (asker.bytes == 0 || own_wait > wait * 2 / 3 - kLeastGain) return 0;
  const double seconds_per_byte =
      to_seconds(wait) / static_cast<double>(asker.bytes) + 1 / own_bytes_per_second;
  return static_cast<uint64_t>(to_seconds(wait - own_wait) / seconds_per_byte);
}

uint64_t share_of_lag(const AskForRoom& asker, Duration own_wait, double own_bytes_per_second) {
  if (asker.queued_ms * 1ms <= kBudget || asker.wait_ms * 1ms <= 2 * own_wait + kLeastLag) return 0;
  return std::min(fair_share(asker, own_wait, own_bytes_per_second, true),
                  static_cast<uint64_t>(to_seconds(kMostTaken) * own_bytes_per_second));
}

Balancer::Balancer(Node& node, Gate& gate, std::function<bool()> open)
    : node_(node), gate_(gate), open_(std::move(open)), queued_(node.loop) {
  node_.serve(this, &Balancer::on_ask);
  scope_.spawn(run());
}

void Balancer::on_ask(const AskForRoom& request, const Caller& caller) {
  const Instant now = node_.loop.now();
  const Duration age =
      request.sent_ms == 0 ? 0ms : lateness_.measure(request.from, request.sent_ms * 1ms, now);
  promised_.erase(promised_.begin(), promised_.upper_bound(now));
  uint64_t coming = gate_.window().granted_bytes() / 2;
  for (const auto& [until, bytes] : promised_) coming += bytes;
  const Duration wait = gate_.backlog_time() + gate_.window().time_for(coming);
  const bool idle = promised_.empty() && gate_.idle_time() > node_.patience();
  const bool has_better_disks = request.waits_for_disks && !node_.pace.waits_for_disks();
  // A queue that waits for a slow disk says nothing of the pool.
  if (!has_better_disks) gate_.peers.note(now, request.queued_ms * 1ms, request.wait_ms * 1ms, age);
  // With late rounds or copies, either the pool is overloaded and moves would add to that, or this helper's
  // own link is slow, and its queue is short only because ranks have left it.
  const bool is_prompt = node_.pace.hedge_time() < kMostUsualPatience;
  const double rate = gate_.window().bytes_per_second();
  uint64_t share = fair_share(request, wait, rate, idle || (is_prompt && has_better_disks));
  if (share == 0 && is_prompt) share = share_of_lag(request, wait, rate);
  if (!open_() || gate_.senders().rests(request.machine)) share = 0;
  if (share > 0)
    promised_[now + (has_small_blocks(request) && !has_better_disks ? 10 : 1) * kTravelTime] += share;
  caller.reply(share);
}

Task<> Balancer::run() {
  for (;;) {
    co_await queued_;
    const Instant began = node_.loop.now();
    finger_ = 0;
    Scope telling;
    telling.spawn(tell_contemporaries());
    while (gate_.waiting() > 0) {
      // A long queue is in no hurry, and at the start of a burst the others' queues are still filling.
      const Duration pause = std::clamp(gate_.backlog_time() / 16, kLeastPause, kLongestPause);
      co_await sleep(node_.loop, pause);
      if (node_.loop.now() - began > 2 * pause && gate_.backlog_time() > 2 * kLeastGain)
        scope_.spawn(ask_next());
    }
  }
}

AskForRoom Balancer::describe_queue() const {
  return {gate_.backlog_bytes(),
          static_cast<uint32_t>(to_ms(gate_.backlog_time())),
          gate_.waiting(),
          node_.pace.waits_for_disks(),
          static_cast<uint32_t>(to_ms(gate_.queued_time())),
          node_.self.incarnation,
          to_ms(node_.loop.now().time_since_epoch()),
          gate_.last_machine()};
}

// Ranks with an old view can turn only to helpers that are as old, and few of those ask each other for room.
// So a long queue is also told to the two that joined just before and after this one.
Task<> Balancer::tell_contemporaries() {
  for (;;) {
    co_await sleep(node_.loop, kTellPeriod);
    if (!PeerQueues::is_long(gate_.queued_time(), gate_.backlog_time())) continue;
    AskForRoom news = describe_queue();
    news.bytes = 0;
    const std::vector<const HelperEntry*>& helpers = node_.directory.by_age();
    const auto self = std::ranges::find(helpers, node_.self.id,
                                        [](const HelperEntry* helper) { return helper->identity.id; });
    if (self == helpers.end()) continue;
    if (self != helpers.begin()) node_.rpc.tell(node_.peers.link(self[-1]->identity.address), news);
    if (self + 1 != helpers.end()) node_.rpc.tell(node_.peers.link(self[1]->identity.address), news);
  }
}

// It asks the helpers a half, a quarter, an eighth, ... of the way round the ring, so it needs few
// connections.
Task<> Balancer::ask_next() {
  const std::vector<const HelperEntry*>& ring = node_.directory.ring();
  if (ring.size() < 2) co_return;
  const auto fingers = static_cast<uint32_t>(std::bit_width(ring.size() - 1));
  const size_t distance = ((ring.size() - 1) >> (1 + finger_++ % fingers)) + 1;
  const size_t place = node_.directory.ring_position(node_.self) + distance;
  const Identity peer = ring[place % ring.size()]->identity;
  if (peer.id == node_.self.id || asking_.contains(peer.incarnation)) co_return;
  const AskForRoom request = describe_queue();
  const uint64_t moved_before = moved_bytes_;
  asking_.insert(peer.incarnation);
  const Result<uint64_t> share = co_await node_.rpc.ask(node_.peers.link(peer.address), request, kPatience);
  asking_.erase(peer.incarnation);
  if (!share || *share == 0 || moved_bytes_ != moved_before) co_return;
  const uint64_t moved = gate_.send_tail_to(peer.address, *share);
  moved_bytes_ += moved;
  if (moved > 0) node_.count("queue_shared");
}

}  // namespace tp
