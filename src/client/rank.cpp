#include "client/rank.hpp"

namespace tp {
namespace {

constexpr size_t kMostIdleLinks = 2;
constexpr size_t kMostShunned = 16;
constexpr uint64_t kMostLooksForMachine = 6;
constexpr Duration kShunTime = 3s;
constexpr Duration kDoubtPeriod = 1s;
constexpr Duration kReloadPatience = 5s;

}  // namespace

Rank::Lease::Lease(Rank& rank, Address address) : rank_(rank), address_(std::move(address)) {
  auto& idle = rank_.idle_;
  std::erase_if(idle, [&](const auto& entry) { return !rank_.rpc.is_open(entry.second); });
  const auto found = std::ranges::find(idle, address_, &std::pair<Address, LinkId>::first);
  link_ = found != idle.end() ? found->second : rank_.rpc.open(address_);
  if (found != idle.end()) idle.erase(found);
}

Rank::Lease::~Lease() {
  if (!kept_) {
    rank_.rpc.close(link_);
    return;
  }
  auto& idle = rank_.idle_;
  idle.emplace_back(std::move(address_), link_);
  if (idle.size() <= kMostIdleLinks) return;
  rank_.rpc.close(idle.front().second);
  idle.erase(idle.begin());
}

Rank::Rank(Loop& loop, Network& network, SessionConfig config)
    : loop(loop),
      network(network),
      rpc(loop, network),
      config(std::move(config)),
      seeds_(this->config.seeds),
      doubted_(loop.now() - 1h) {}

Address Rank::random_seed() { return seeds_[loop.random() % seeds_.size()]; }

Address Rank::seed_besides(const Address& last) {
  const size_t drawn = loop.random() % seeds_.size();
  return seeds_[seeds_[drawn] == last ? (drawn + 1) % seeds_.size() : drawn];
}

Address Rank::likely_survivor() {
  for (const auto& [helper, link] : idle_) {
    if (rpc.is_open(link) && !shuns(helper)) return helper;
  }
  const Address seed = random_seed();
  return shuns(seed) ? Address() : seed;
}

Address Rank::choose(uint64_t group, uint64_t& preference) {
  if (view_.size() == 0) return random_seed();

  const auto skip = [&](uint64_t most_looks, bool (Rank::*avoids)(const Address&) const) {
    for (uint64_t skipped = 0; skipped < most_looks; ++skipped) {
      if ((this->*avoids)(view_.choice(group, preference + skipped))) continue;
      preference += skipped;
      return true;
    }
    return false;
  };
  // A silent helper's whole machine may be gone, and each further silence is borne much longer.
  if (preference == 0 || !skip(kMostLooksForMachine, &Rank::shuns_on_machine_of))
    skip(view_.size(), &Rank::shuns);
  return view_.choice(group, preference);
}

void Rank::shun(const Address& helper) {
  std::erase_if(shunned_, [&](const auto& entry) { return entry.first == helper; });
  if (shunned_.size() == kMostShunned) shunned_.erase(shunned_.begin());
  shunned_.emplace_back(helper, loop.now() + kShunTime);
}

bool Rank::shuns(const Address& helper) const {
  return std::ranges::any_of(
      shunned_, [&](const auto& entry) { return entry.first == helper && entry.second > loop.now(); });
}

bool Rank::shuns_on_machine_of(const Address& helper) const {
  return std::ranges::any_of(shunned_, [&](const auto& entry) {
    return host_of(entry.first) == host_of(helper) && entry.second > loop.now();
  });
}

void Rank::adopt(View view) {
  // When every lease has expired at once, the helpers are most likely still there.
  if (view.version() > view_.version() && view.size() > 0) view_ = std::move(view);
}

Duration Rank::retreat(uint32_t earlier) const {
  constexpr Duration kFirstSpan = 3s;
  return random_part(loop, kFirstSpan * (1 << std::min(earlier, 2U)));
}

void Rank::heard_of_crowd(uint64_t crowd, uint64_t helpers) {
  tempo.expect(crowd, helpers == 0 ? pool_size() : helpers);
}

void Rank::heard_of_view(int64_t version, const Address& from) {
  if (version > view_.version() && !fetching_ && !means_to_fetch_)
    scope_.spawn(fetch_at_leisure(version, from));
}

Task<> Rank::fetch_at_leisure(int64_t version, Address from) {
  means_to_fetch_ = true;
  if (tempo.in_crowd()) co_await sleep(loop, jittered(loop, tempo.leisure()));
  means_to_fetch_ = false;
  if (version > view_.version() && !fetching_) co_await fetch_view(std::move(from), version);
}

void Rank::doubt_view() {
  if (fetching_ || (loop.now() - doubted_ < kDoubtPeriod + 2 * tempo.leisure() && !is_stranded())) return;
  doubted_ = loop.now();
  scope_.spawn(fetch_view(random_seed()));
}

bool Rank::is_stranded() const {
  size_t shunned = 0;
  while (shunned < view_.size() && shuns(view_.at(shunned))) ++shunned;
  return shunned > 0 && shunned == view_.size();
}

bool Rank::has_idle_link(const Address& helper) const {
  return std::ranges::count(idle_, helper, &std::pair<Address, LinkId>::first) > 0;
}

Task<> Rank::reload_seeds() {
  if (!config.reload_seeds) co_return;
  const Inbox<std::vector<Address>> reloaded(loop);
  config.reload_seeds(reloaded.sink());
  std::optional<std::vector<Address>> seeds = co_await reloaded.within(kReloadPatience);
  if (seeds && !seeds->empty()) seeds_ = std::move(*seeds);
}

Task<> Rank::follow_new_seeds() {
  const std::vector<Address> before = seeds_;
  co_await reload_seeds();
  if (seeds_ != before && !fetching_) co_await fetch_view(random_seed());
}

// Goes on to seeds while the answer is older than `wanted`.
Task<> Rank::fetch_view(Address from, int64_t wanted) {
  fetching_ = true;
  if (config.view_delay > 0ms) co_await sleep(loop, config.view_delay);
  const GetView request;
  bool answered = false;
  for (int tries = 0; tries < 4 && (!answered || is_stranded() || view_.version() < wanted);
       ++tries, from = seed_besides(from)) {
    if (is_stranded()) {
      co_await reload_seeds();
      for (size_t draws = 0; draws < kMostShunned && shuns(from); ++draws) from = random_seed();
    }
    const bool had_link = has_idle_link(from);
    Lease lease(*this, from);
    Result<View> view =
        co_await rpc.ask(lease.link(), request, is_stranded() ? 2 * kLeastPatience : 2 * tempo.patience());
    answered = view.has_value();
    if (answered && had_link) lease.keep();
    if (answered) adopt(std::move(*view));
  }
  if (!answered) co_await reload_seeds();  // All the helpers that it knew may have left since its last step.
  co_await sleep(loop, kDoubtPeriod / 2);  // A resize brings a new view every few milliseconds.
  fetching_ = false;
}

void Rank::note_speed(const Address& helper, double seconds_per_byte) {
  if (std::exchange(last_helper_, helper) != helper) earlier_seconds_per_byte_ = seconds_per_byte_;
  seconds_per_byte_ =
      seconds_per_byte_ == 0 ? seconds_per_byte : (3 * seconds_per_byte_ + seconds_per_byte) / 4;
}

Duration pause_after(Rank& rank, uint32_t failures) {
  constexpr uint32_t kFreeFailures = 48;
  // While the whole pool is down, the ranks of a large burst would do nothing but connect.
  constexpr uint32_t kFreeInCrowd = 12;
  if (rank.tempo.in_crowd() && failures > kFreeInCrowd)
    return jittered(rank.loop, 30ms * std::min(failures - kFreeInCrowd, 30U));
  if (failures < std::clamp<size_t>(rank.pool_size(), 2, kFreeFailures)) return 0ms;
  return jittered(rank.loop, 3ms * std::min(failures, 60U));
}

}  // namespace tp
