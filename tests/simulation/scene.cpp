#include "scene.hpp"

namespace tp::sim {
namespace {

Regime choose_regime(Random& random) {
  if (random.chance(0.04)) return Regime::kDoubleFault;
  if (random.chance(0.08)) return Regime::kOneFaultyUplink;
  return random.chance(0.4) ? Regime::kOneFaultyHelper : Regime::kChaos;
}

Seating choose_seating(Random& random, Regime regime) {
  constexpr std::array kSharing{0.0, 0.7, 1.0, 1.0};
  constexpr std::array<size_t, 4> kRanks{1, 3, 8, 128};
  Seating seating{random.pick(kRanks), random.pick(kSharing)};
  if (regime == Regime::kOneFaultyUplink) seating.sharing = 1;
  if (random.chance(0.4)) seating.link_bytes_per_second = 1e9 / to_seconds(random.around(1s, 20s));
  return seating;
}

Cluster::Shape choose_shape(Random& random, Regime regime, uint32_t failures) {
  constexpr uint64_t kRecordBytes = 4200;  // As a helper counts a tiny one.
  constexpr std::array<size_t, 5> kDomains{1, 2, 3, 4, 100};
  Cluster::Shape shape{random.pick(kDomains) + (failures == 1 ? 0 : domains_to_bear(failures) - 1), {}};
  if (random.chance(0.7)) shape.limits.feed.relays = random.from_to(2, 4);  // Or else all watch etcd.
  if (random.chance(0.3)) shape.limits.feed.logged_changes = random.from_to(1, 4);
  if (random.chance(0.6)) shape.limits.least_early_flush = 1;
  if (random.chance(0.5)) shape.limits.ledger.page_votes = random.from_to(1, 8);
  if (regime != Regime::kChaos) return shape;
  // So short that runs are parked and leave in the middle of their work.
  if (random.chance(0.4)) shape.limits.ledger.idle_time = random.around(300ms, 10s);
  if (random.chance(0.15)) shape.limits.staging_bytes = random.from_to(3, 20) * kRecordBytes;
  if (random.chance(0.3)) shape.limits.cache_bytes = random.from_to(1, 4) * kRecordBytes;
  return shape;
}

}  // namespace

Scene::Scene(uint64_t seed, bool tracing, std::optional<Regime> given, uint32_t to_bear)
    : world(seed, tracing),
      regime(given ? *given : choose_regime(random)),
      failures(to_bear),
      seating(choose_seating(random, regime)),
      cluster(world, choose_shape(random, regime, failures), data, ledger) {
  history.cluster = &cluster;
  history.failures = cluster.limits().failures.failures = failures;
  cluster.on_drained = [this](const Host& host) {
    data.saved_blocks_are_durable();
    ledger.on_drained(host);
  };
}

bool Scene::has_enough_domains(const Host* without) {
  std::set<std::string> domains;
  for (const Host* host : cluster.in_state(Host::State::kServing)) {
    if (host != without) domains.insert(host->config.domain);
  }
  return failures == 1 || domains.size() >= domains_to_bear(failures);
}

Machine& Scene::add_machine() {
  Machine& machine = machines.emplace_back(history, fmt::format("m{}", machines.size()));
  machine.site.link_bytes_per_second = seating.link_bytes_per_second;
  free_seats = seating.ranks_on_a_machine;
  return machine;
}

SimulatedRank& Scene::add_rank(RankPlan plan) {
  if (free_seats == 0) add_machine();
  --free_seats;
  return ranks.emplace_back(history, answers, fmt::format("r{}", ranks.size()), std::move(plan),
                            machines.back(), random.chance(seating.sharing));
}

}  // namespace tp::sim
