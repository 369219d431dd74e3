#include "rank/uplink/pulses.hpp"

#include "common/protocol/full_links.hpp"

namespace tp {
namespace {

constexpr size_t kLooksForACause = 10;
// Every sender waits in an overload, and their pulses alone could keep the pool from getting over it.
constexpr int kGapsForAnAnswer = 16;
constexpr Duration kLongestGapOfPulses = 2 * kPulsePeriod;  // Any longer, and a sender seems silent.

// A block that is tried again and again passes through other states, which are not why it waits.
Trouble commonest(const std::deque<Trouble>& causes) {
  const auto count = [&](const Trouble& one) {
    return std::pair(std::ranges::count(causes, one.cause, &Trouble::cause),
                     std::ranges::count(causes, one.words, &Trouble::words));
  };
  return *std::ranges::max_element(causes, {}, count);
}

bool is_waiting(const RunWait& wait) { return wait.waited_ms > 0; }

}  // namespace

Pulses::Pulses(Loop& loop, Rpc& rpc, Peers& peers, Routes& routes, Hooks hooks, bool has_neighbours)
    : loop_(loop),
      rpc_(rpc),
      peers_(peers),
      routes_(routes),
      hooks_(std::move(hooks)),
      has_neighbours_(has_neighbours),
      pulse_{.sender = loop.random()},
      changed_(loop) {
  scope_.spawn(keep_telling());
}

// Closing the links would say the same, but a child that this process has forked keeps them open.
Pulses::~Pulses() {
  for (const auto& [helper, told] : told_) rpc_.tell(told.link, Pulse{pulse_.sender, pulse_.serial + 1, {}});
}

void Pulses::look() {
  take_waits();
  if (has_news_) changed_.ring();
}

void Pulses::take_waits() {
  std::vector<RunWait> waits = hooks_.waits();
  if (waits.size() > Pulse::kMostRuns) {
    std::ranges::stable_partition(waits, is_waiting);
    waits.resize(Pulse::kMostRuns);
  }
  std::map<RunId, std::deque<Trouble>> before = std::exchange(causes_, {});
  for (RunWait& wait : waits) {
    if (wait.waited_ms * 1ms < kLeastWait) {
      wait = {std::move(wait.run), 0, {}};
      continue;
    }
    std::deque<Trouble>& causes = causes_[wait.run] = std::move(before[wait.run]);
    causes.push_back({wait.kind, std::move(wait.cause)});
    if (causes.size() > kLooksForACause) causes.pop_front();
    Trouble usual = commonest(causes);
    wait.cause = std::move(usual.words);
    wait.kind = usual.cause;
  }
  const auto gist = [](const RunWait& wait) { return std::pair(wait.run, is_waiting(wait)); };
  has_news_ = has_news_ || !std::ranges::equal(waits, pulse_.runs, {}, gist, gist);
  pulse_.runs = std::move(waits);
}

Task<> Pulses::keep_telling() {
  for (;;) {
    take_waits();
    const Instant now = loop_.now();
    if (std::exchange(has_news_, false) || !pulse_.runs.empty()) {
      if (const Address to = choose_helper(); !to.empty()) {
        const Told told = told_[to] = {peers_.link(to), ++pulse_.serial};
        rpc_.call(told.link, pulse_, {.patience = kMemory},
                  [this, alive = std::weak_ptr(alive_), to, told, now](const Result<PulseAnswer>& answer) {
                    if (answer && !alive.expired()) on_answer(to, told.serial, loop_.now() - now, *answer);
                  });
      }
    }
    co_await changed_.until(now + kLeastWait);
    if (!has_news_ && causes_.empty() && answered_ == pulse_.serial)
      co_await changed_.until(now + kPulsePeriod);
    if (pulse_.serial > answered_ + routes_.failures() && loop_.now() >= now + kLeastWait)
      least_gap_ = std::clamp(2 * least_gap_, 2 * kLeastWait, kLongestGapOfPulses);
    const Instant next = now + std::max(least_gap_, gap_while_waiting());
    while (loop_.now() < next) co_await changed_.until(next);
  }
}

// A machine may have hundreds of private uplinks, and a long wait is little news.
Duration Pulses::gap_while_waiting() const {
  if (!has_neighbours_ || pulse_.runs.empty()) return 0s;
  return std::min<Duration>(2 * std::ranges::max(pulse_.runs, {}, &RunWait::waited_ms).waited_ms * 1ms,
                            kLongestGapOfPulses);
}

Address Pulses::choose_helper() {
  if (tried_.empty() && routes_.is_in_view(home_)) return tried_.emplace_back(home_);
  const Address next = routes_.for_call(hooks_.some_run(), 0, tried_, loop_.now());
  if (!next.empty()) return tried_.emplace_back(next);
  hooks_.on_no_helper();
  tried_.clear();
  return routes_.is_in_view(home_) ? tried_.emplace_back(home_) : Address();
}

void Pulses::on_answer(const Address& from, uint64_t serial, Duration took, const PulseAnswer& answer) {
  if (serial < answered_) return;
  std::shift_left(queues_.begin(), queues_.end(), 1);
  queues_.back() = took - rpc_.round_trip();
  // One pulse may slip through a full link, so a finding outlasts the next.
  const Trouble found =
      answer.queue_ms ? find_full_link(queues_.back(), *answer.queue_ms * 1ms, std::ranges::min(queues_))
                      : Trouble();
  if (!found.empty()) {
    full_link_ = found;
    full_link_until_ = loop_.now() + 2 * kLongestGapOfPulses + kLeastWait;
  }
  least_gap_ = std::min(kGapsForAnAnswer * took, kLongestGapOfPulses);
  answered_ = serial;
  home_ = from;
  tried_.clear();
  std::erase_if(told_, [&](const auto& other) {
    const auto& [link, last] = other.second;
    if (last < serial) rpc_.tell(link, Pulse{pulse_.sender, last, {}});
    return last < serial;
  });
}

}  // namespace tp
