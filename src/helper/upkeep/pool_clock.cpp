#include "helper/upkeep/pool_clock.hpp"

#include "common/protocol/admin.hpp"
#include "common/store/store_clock.hpp"
#include "helper/upkeep/messages.hpp"

namespace tp::upkeep {
namespace {

constexpr size_t kMostClocks = 2 * kMostFailures + 1;
constexpr Duration kClockTick = 1s;
constexpr Duration kBetweenComparisons = 30s;
constexpr int64_t kLeastJumpMs = 100;

int64_t monotonic_ms(Loop& loop) { return to_ms(loop.now().time_since_epoch()); }

}  // namespace

PoolClock::PoolClock(Node& node) : node_(node), changed_(node.loop) {
  node_.rpc.serve<ReadClock>(Access::kAnyKey, [this](ReadClock /*request*/, const Caller& caller) {
    caller.reply(node_.loop.unix_ms());
  });
  node_.directory.observe([this] {
    const size_t domains = std::min(node_.directory.domain_count(), kMostClocks);
    if (domains_ == 0 && domains > 0) joined_.ring();
    if (std::exchange(domains_, domains) != domains) changed_.ring();
  });
  node_.date_unix_ms = [this] { return now().latest_unix_ms; };
  scope_.spawn(keep_time());
  scope_.spawn(watch_store_clock());
  scope_.spawn(note_uptime());
}

TimeOfDay PoolClock::now() const {
  const int64_t since = monotonic_ms(node_.loop);
  const int64_t own = node_.loop.unix_ms();
  // While its own clock agrees, that is the finer one.
  const auto from = [&](int64_t origin) {
    return std::abs(origin + since - own) < kLeastJumpMs ? own : origin + since;
  };
  TimeOfDay time{own, own};
  if (origin_)
    time = {from(origin_->earliest_unix_ms), from(origin_->latest_unix_ms),
            is_one_machine_ ? 1 : origin_->clocks};
  time.is_of_local_pool = is_local_pool_at(node_.self.address);
  if (time.clocks > 1) return time;
  time.earliest_unix_ms = std::min(time.earliest_unix_ms, from(believed_origin_));
  time.latest_unix_ms = std::max(time.latest_unix_ms, from(believed_origin_));
  return time;
}

int64_t PoolClock::own_origin() const { return node_.loop.unix_ms() - monotonic_ms(node_.loop); }

// Each helper has its own, and keeps them while the pool stays as it is.
std::vector<Address> PoolClock::witnesses() const {
  const auto& ring = node_.directory.ring();
  const uint64_t first = static_cast<uint64_t>(node_.self.incarnation) / 2;
  std::set<std::string_view> domains{node_.self.domain};
  std::vector<Address> addresses;
  for (size_t at = 0; at < ring.size() && domains.size() < kMostClocks; ++at) {
    const Identity& other = ring[(first + at) % ring.size()]->identity;
    if (domains.insert(other.domain).second) addresses.push_back(other.address);
  }
  return addresses;
}

Task<> PoolClock::keep_time() {
  for (Duration rest = kClockTick;;) {
    const int64_t own = own_origin();
    const bool have_all_answered = co_await compare();
    const Instant next = node_.loop.now() + (have_all_answered ? kBetweenComparisons : rest);
    rest = have_all_answered ? kClockTick : std::min(2 * rest, kBetweenComparisons);
    while (node_.loop.now() < next && std::abs(own_origin() - own) < kLeastJumpMs) {
      const auto has_changed = co_await changed_.within(kClockTick);
      if (has_changed) break;
    }
  }
}

// If nobody else answers, it goes on from what it had.
Task<bool> PoolClock::compare() {
  const std::vector<Address> others = witnesses();
  if (others.empty()) origin_.reset();
  const bool is_one_machine = std::ranges::all_of(
      others, [&](const Address& other) { return host_of(other) == host_of(node_.self.address); });
  is_one_machine_ |= is_one_machine;
  const Inbox<Answer<int64_t>> answers(node_.loop);
  const int64_t asked = monotonic_ms(node_.loop);
  std::vector<int64_t> origins(1, own_origin());
  for (const Address& other : others) node_.ask(other, ReadClock{}, kPatience, answers);
  for (size_t awaited = others.size(); awaited > 0; --awaited) {
    const Answer<int64_t> answer = co_await answers;
    if (!answer.result) continue;
    // It was read at some time between the question and the answer.
    origins.push_back(
        std::clamp(origins.front(), *answer.result - monotonic_ms(node_.loop), *answer.result - asked));
    if (!origin_ || origins.size() > origin_->clocks) origin_ = agree_on_time(origins);
  }
  if (origins.size() > 1) {
    origin_ = agree_on_time(origins);
    is_one_machine_ = is_one_machine;
    if (!is_one_machine)
      believed_origin_ = std::clamp(believed_origin_, origin_->earliest_unix_ms, origin_->latest_unix_ms);
  }
  co_return origins.size() > others.size();
}

// While one machine's clock stands alone, a jump is believed only once the store's clock bears it out. When
// they agree, or the store tells no time, it asks again only if its own jumps.
Task<> PoolClock::watch_store_clock() {
  std::optional<int64_t> checked;
  for (Instant next;; co_await joined_.within(kClockTick)) {
    const int64_t own = own_origin();
    const bool has_jumped = !checked || std::abs(own - *checked) >= kLeastJumpMs;
    if (node_.directory.ring().empty() || now().clocks > 1 || (!has_jumped && node_.loop.now() < next))
      continue;
    checked = own;
    const int64_t asked = monotonic_ms(node_.loop);
    const Result<StoreClock> read = co_await node_.in_store(Lane::kControl, read_store_clock);
    const std::optional<int64_t> told = read ? read->unix_ms : std::nullopt;
    if (told) {
      believed_origin_ = std::clamp(own, *told - monotonic_ms(node_.loop) - kCoarsestTickMs,
                                    *told - asked + kCoarsestTickMs);
    }
    next =
        read && (!told || believed_origin_ == own) ? Instant::max() : node_.loop.now() + kBetweenComparisons;
  }
}

// The time from the last reading until the machine is switched off counts for no step's age.
Task<> PoolClock::note_uptime() {
  constexpr Duration kBetweenReadings = 10min;
  for (;;) {
    co_await sleep(node_.loop, kClockTick);
    if (!node_.is_oldest() || now().clocks > 1) continue;
    co_await node_.in_store(Lane::kControl, with_a_second_clock, now());
    co_await sleep(node_.loop, kBetweenReadings);
  }
}

}  // namespace tp::upkeep
