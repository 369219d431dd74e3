#include "helper/hold/shard_routes.hpp"

#include <numeric>
#include <ranges>

#include "common/place/routes.hpp"
#include "helper/hold/pack_rules.hpp"

namespace tp {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr size_t kSamples = 32;
constexpr double kPaceOfAStranger = 1.0 / (32 << 20);
constexpr double kAsSoon = 1.5;            // Times the soonest. Such a difference is chance.
constexpr double kMostTurnsSkipped = 100;  // By a full shard, which may get room again.
constexpr Duration kTablePeriod = 2s;
constexpr Duration kSpacePeriod = 10s;
// A probe waits in the same queues as packs do, so it shows how busy a store is before any write has ended.
constexpr int kProbesInAWrite = 16;
constexpr Duration kMostUsualProbe = 500ms;  // More is no queue, but a fault of several shards or of a mount.
constexpr int kProbeIsLateAt = 3;            // Times the usual.

constexpr double kTokensOfAPack = 0.03;  // So hedges that lose add at most that share of the bytes.
constexpr size_t kMostSurplusWrites = 16;
constexpr uint64_t kMostSurplusBytes = uint64_t{128} << 20;

// A request takes about as long as a piece's bytes do.
uint64_t weight_of(uint64_t bytes) { return bytes + kPieceBytes; }

bool may_have_files(const ShardInfo& shard) { return shard.state <= ShardState::kRetiring; }

}  // namespace

void ShardRoutes::adopt(const std::vector<ShardInfo>& table) {
  for (const ShardInfo& shard : table) shards_[shard.id].info = shard;
}

bool ShardRoutes::is_sharded() const {
  return shards_.size() > 1 || (has_table() && !shards_.begin()->second.info.has_catalog);
}

// In an overload sound shards are late too, and the few that are left must not get it all.
std::vector<const ShardRoutes::Known*> ShardRoutes::best_tier(const std::set<ShardId>& tried,
                                                              Instant now) const {
  std::vector<const Known*> well;
  std::vector<const Known*> slow;
  std::vector<const Known*> refusing;
  std::vector<const Known*> silent;
  for (const auto& [id, shard] : shards_) {
    if (shard.info.state != ShardState::kActive || tried.contains(id)) continue;
    const bool rests = shard.rests_until > now || (shard.rest > 0s && shard.load > 0);
    if (shard.is_in_doubt || is_silent(id, now)) {
      silent.push_back(&shard);
    } else {
      (!rests ? well : shard.refuses ? refusing : slow).push_back(&shard);
    }
  }
  if (well.size() < slow.size()) well.insert(well.end(), slow.begin(), slow.end());
  return !well.empty() ? well : !refusing.empty() ? refusing : silent;
}

std::optional<ShardId> ShardRoutes::choose(uint64_t bytes, const std::set<ShardId>& tried, Instant now,
                                           uint64_t random) const {
  std::vector<const Known*> tier = best_tier(tried, now);
  if (tier.empty()) return std::nullopt;
  // Being quicker than the middle one is mostly chance, and would draw every pack.
  std::vector<double> paces;
  for (const Known* shard : tier) {
    if (shard->pace > 0) paces.push_back(shard->pace);
  }
  std::ranges::sort(paces);
  const double usual = paces.empty() ? kPaceOfAStranger : paces[(paces.size() - 1) / 2];
  const auto time_on = [&](const Known* shard) {
    const bool is_fresh = now < std::max(shard->paced + kMemory, shard->rests_until);
    return std::max(is_fresh ? shard->pace : 0, usual) * static_cast<double>(shard->load + weight_of(bytes));
  };
  const double soonest = time_on(std::ranges::min(tier, {}, time_on));
  std::erase_if(tier, [&](const Known* shard) { return time_on(shard) > kAsSoon * soonest; });
  // By lot alone, the excess of the unluckiest shard would grow with each burst.
  const auto turn_of = [this](const Known* shard) { return turns_.of(shard->info.id); };
  const uint64_t first_turn = turn_of(std::ranges::min(tier, {}, turn_of));
  std::erase_if(tier, [&](const Known* shard) { return turn_of(shard) > first_turn; });
  uint64_t most_free = 1;
  for (const Known* shard : tier)
    most_free = std::max(most_free, shard->space ? shard->space->free_bytes : 0);
  const auto odds_of = [&](const Known* shard) {
    return 1 + (shard->space ? shard->space->free_bytes : most_free) / kPieceBytes;
  };
  random %= std::transform_reduce(tier.begin(), tier.end(), uint64_t{0}, std::plus(), odds_of);
  for (const Known* shard : tier) {
    if (random < odds_of(shard)) return shard->info.id;
    random -= odds_of(shard);
  }
  return std::nullopt;
}

void ShardRoutes::note_chosen(ShardId shard, uint64_t bytes) {
  const std::optional<StoreSpace>& own = shards_.at(shard).space;
  uint64_t most_free = 0;
  for (const Known& known : shards_ | std::views::values)
    most_free = std::max(most_free, known.space ? known.space->free_bytes : 0);
  const double fuller =
      own ? static_cast<double>(most_free + kPieceBytes) / static_cast<double>(own->free_bytes + kPieceBytes)
          : 1;
  const double cost = static_cast<double>(bytes + 1) * std::min(fuller, kMostTurnsSkipped);
  turns_.charge(shard, static_cast<uint64_t>(cost), turns_.of(shard));
}

// The upper quartile, since the writes of one burst differ widely.
std::optional<double> ShardRoutes::usual_pace(std::optional<ShardId> besides) const {
  std::vector<double> paces;
  for (const Sample& sample : samples_) {
    if (sample.shard != besides) paces.push_back(sample.pace);
  }
  if (paces.empty()) return std::nullopt;
  const auto quartile = paces.begin() + std::ssize(paces) * 3 / 4;
  std::ranges::nth_element(paces, quartile);
  return *quartile;
}

// The median of those that have lately been probed. Probes that are still awaited count, so that no shard
// stands out if this helper's own link is what is slow.
Duration ShardRoutes::usual_probe(std::optional<ShardId> besides, Instant now) const {
  std::vector<Duration> times;
  for (const auto& [id, shard] : shards_) {
    const Probes& probes = shard.probes;
    const bool is_recent = probes.ended && now < *probes.ended + kLongestRest && !probes.has_failed;
    if (id == besides || (!is_recent && (!probes.asked || shard.is_in_doubt))) continue;
    times.push_back(std::max(is_recent ? probes.took : 0s, now - probes.asked.value_or(now)));
  }
  if (times.empty()) return 0s;
  const auto median = times.begin() + (std::ssize(times) - 1) / 2;
  std::ranges::nth_element(times, median);
  return std::min(*median, kMostUsualProbe);
}

Duration ShardRoutes::patience_with(ShardId shard, Instant now) const {
  return std::max(kShardPatience, shard == kCatalog ? 0s : kProbeIsLateAt * usual_probe(shard, now));
}

bool ShardRoutes::has_stopped(ShardId shard, Instant now) const {
  const Probes& probes = shards_.at(shard).probes;
  return probes.asked && now - *probes.asked >= 2 * patience_with(shard, now);
}

Duration ShardRoutes::hung_after(uint64_t bytes, Instant now) const {
  const auto answers = [now](const Known& shard) {
    return shard.probes.ended && !shard.probes.has_failed && now < *shard.probes.ended + kMemory;
  };
  return std::ranges::any_of(shards_ | std::views::values, answers) ? 2 * late_after(kCatalog, bytes, now)
                                                                    : 0s;
}

Duration ShardRoutes::late_after(ShardId shard, uint64_t bytes, Instant now) const {
  const std::optional<double> pace = usual_pace(is_sharded() ? std::optional(shard) : std::nullopt);
  if (!pace && !is_sharded()) return kHungWrite;  // Nothing shows that this store is ever quicker.
  const Seconds usual(pace.value_or(kPaceOfAStranger) * static_cast<double>(weight_of(bytes)));
  return std::max({pace ? kMostLate : kIdleTime, kProbesInAWrite * usual_probe(shard, now),
                   late_in_an_overload(std::chrono::duration_cast<Duration>(usual))});
}

void ShardRoutes::note_begun(ShardId shard, uint64_t bytes) { shards_.at(shard).load += weight_of(bytes); }

// For longer after each failure in a row. Each trial of a shard that is still ill delays a step.
void ShardRoutes::rest(Known& shard, Instant now) {
  if (shard.rests_until <= now) shard.rest = std::clamp(4 * shard.rest, 2 * kIdleTime, kLongestRest);
  shard.rests_until = now + shard.rest;
}

void ShardRoutes::note_late(ShardId shard, Instant now) {
  shards_.at(shard).is_in_doubt = true;
  rest(shards_.at(shard), now);
}

void ShardRoutes::note_ended(ShardId shard, uint64_t bytes, Duration took, End end, Instant now) {
  Known& known = shards_.at(shard);
  known.load -= weight_of(bytes);
  if (end == End::kNeedless) return;
  known.refuses = end == End::kFailed;
  if (end == End::kFailed) return note_late(shard, now);
  known.pace = Seconds(took).count() / static_cast<double>(weight_of(bytes));
  known.paced = now;
  if (end == End::kOvertaken) return;
  known.is_in_doubt = known.probes.has_failed = false;
  if (took <= late_after(shard, bytes, now)) known.rest = 0s, known.rests_until = {};
  if (samples_.size() == kSamples) samples_.pop_front();
  samples_.push_back({shard, known.pace});
}

std::vector<ShardId> ShardRoutes::begin_probes(bool all, Instant now) {
  std::vector<ShardId> due;
  const auto ask = [&](ShardId id, Probes& probes, Duration period) {
    if (probes.asked || (probes.ended && now < *probes.ended + period)) return;
    probes.asked = now;
    due.push_back(id);
  };
  if (!is_sharded()) return due;
  ask(kCatalog, catalog_, all || catalog_.has_failed ? kShardPatience : kTablePeriod);
  for (auto& [id, shard] : shards_) {
    if (!may_have_files(shard.info)) continue;
    // A shard that has once told no room never will.
    const bool may_tell_room = shard.space || (!shard.probes.ended && shard.paced != Instant::min());
    if (std::exchange(shard.is_awaited, false) || all || shard.is_in_doubt || shard.probes.has_failed) {
      ask(id, shard.probes, kShardPatience);
    } else if (shard.rest > 0s) {
      ask(id, shard.probes, kTablePeriod);
    } else if (may_tell_room) {
      ask(id, shard.probes, kSpacePeriod);
    }
  }
  return due;
}

void ShardRoutes::note_probe(ShardId shard, const Result<ShardProbe>& probe, Instant now) {
  Probes& probes = shard == kCatalog ? catalog_ : shards_.at(shard).probes;
  const Duration took = now - probes.asked.value_or(now);
  const bool was_slow = took > patience_with(shard, now);
  probes = {std::nullopt, now, !probe, took};
  if (!probe) return;
  if (shard != kCatalog) {
    shards_.at(shard).is_in_doubt = false;
    shards_.at(shard).space = probe->space;
    if (was_slow) rest(shards_.at(shard), now);
    return;
  }
  // Packs may be what delays it.
  for (Known& known : shards_ | std::views::values) {
    if (was_slow && known.info.has_catalog) rest(known, now);
  }
}

bool ShardRoutes::is_silent(ShardId shard, Instant now) const {
  if (shard != kCatalog && has_catalog(shard) && is_silent(kCatalog, now)) return true;
  const Probes& probes = shard == kCatalog ? catalog_ : shards_.at(shard).probes;
  return probes.has_failed || (probes.asked && now - *probes.asked >= patience_with(shard, now));
}

std::set<ShardId> ShardRoutes::silent_shards(Instant now) const {
  std::set<ShardId> silent;
  for (const auto& [id, shard] : shards_) {
    if (may_have_files(shard.info) && is_silent(id, now)) silent.insert(id);
  }
  return silent;
}

bool HedgeBudget::allows(uint64_t bytes, double overdue) const {
  const bool has_room = surplus_writes_ < kMostSurplusWrites && surplus_bytes_ + bytes <= kMostSurplusBytes;
  return (has_room || surplus_writes_ == 0) && (tokens_ >= 1 || overdue >= kHangsAt);
}

void HedgeBudget::note_hedge(uint64_t bytes) {
  tokens_ = std::max(0.0, tokens_ - 1);
  ++surplus_writes_;
  surplus_bytes_ += bytes;
}

void HedgeBudget::note_pack(bool hedge_has_won) {
  tokens_ = std::min(kMostTokens, tokens_ + (hedge_has_won ? 1 : kTokensOfAPack));
}

void HedgeBudget::note_surplus_ended(uint64_t bytes) {
  --surplus_writes_;
  surplus_bytes_ -= bytes;
}

}  // namespace tp
