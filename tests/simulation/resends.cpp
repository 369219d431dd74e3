#include "resends.hpp"

#include "checks/ending.hpp"

namespace tp::sim {
namespace {

constexpr double kLinkBytesPerSecond = 4e6;
constexpr uint32_t kRanksOnAMachine = 32;
constexpr uint32_t kRanks = 4 * kRanksOnAMachine;
constexpr uint64_t kKilobytes = 256;

uint64_t bytes_on(const Host& host) {
  uint64_t bytes = 0;
  for (const auto& [id, entry] : host.records.image()) bytes += entry.bytes.size();
  return bytes;
}

Host& any_helper(Scene& scene) {
  const std::vector<Host*> running = scene.cluster.running();
  return *scene.random.pick(running);
}

// As many helpers as the pool bears go for good. Gives how long P1 lets their repair take.
Duration lose_helpers(Scene& scene) {
  const bool closes_links = scene.random.chance(0.6);
  uint64_t bytes = 0;
  for (uint32_t left = scene.random.from_to(1, scene.failures); left > 0; --left) {
    Host& host = any_helper(scene);
    scene.scheduler.trace("FAULT {}: lost with {} bytes", host.site.name, bytes_on(host));
    bytes += bytes_on(host);
    scene.cluster.kill(host, closes_links);
  }
  return (closes_links ? 2s : 5s) + from_seconds(3 * static_cast<double>(bytes) / kLinkBytesPerSecond);
}

// Before its turn, or in the middle of it.
Task<> strike_sender(Scene& scene, Machine& machine) {
  co_await sleep(scene.loop, scene.random.around(10ms, 2s));
  if (machine.uplink() == nullptr) co_return;
  scene.scheduler.trace("FAULT {}: its uplink", machine.site.name);
  if (scene.random.chance(0.5)) co_return machine.kill_uplink();
  const Undo paused = machine.uplink()->pause();
  co_await sleep(scene.loop, 1min);
}

bool outlives(Scene& scene, const Version& version, std::vector<const Host*> lost) {
  const auto counts = [&](const Host& host) {
    return host.running() && std::ranges::count(lost, &host) == 0;
  };
  if (lost.size() == scene.failures) {
    const auto has_it = [&](const Host& host) {
      return counts(host) && host.records.answers_for(version.label);
    };
    return std::ranges::any_of(scene.cluster.hosts, has_it) ||
           scene.data.stripes().can_rebuild(version, counts);
  }
  lost.emplace_back();
  return std::ranges::all_of(scene.cluster.running(), [&](const Host* next) {
    lost.back() = next;
    return outlives(scene, version, lost);
  });
}

Task<> lose_and_repair(Scene& scene) {
  std::vector<const Version*> saved;
  for (const Version& version : scene.history.versions) {
    if (version.saved) saved.push_back(&version);
  }
  const Duration allowed = lose_helpers(scene);
  Scope strikes;
  for (Machine& machine : scene.machines) {
    if (scene.random.chance(0.2)) strikes.spawn(strike_sender(scene, machine));
  }
  co_await sleep(scene.loop, allowed);
  for (const Version* version : saved) {
    scene.scheduler.require(outlives(scene, *version, {}), "repair_ends_in_time", "{} is exposed after {} ms",
                            to_text(version->block), to_ms(allowed));
  }
}

}  // namespace

Task<> play_resends(Scene& scene) {
  Random& random = scene.random;
  Ending ending(scene);
  if (random.chance(0.3)) scene.history.memory_for_stripes = random.below(3) << 21U;
  scene.seating = {.ranks_on_a_machine = kRanksOnAMachine, .sharing = 1};
  scene.cluster.limits() = {.failures = scene.cluster.limits().failures};
  for (size_t domain = random.from_to(6, 9) + 3 * (scene.failures - 1); domain > 0; --domain) {
    Site& site = scene.cluster.add(domain).site;
    site.sync_time = 10ms;
    site.link_bytes_per_second = kLinkBytesPerSecond;
  }
  co_await sleep(scene.loop, 500ms);

  // A straggler keeps the step open.
  std::vector<RankPlan> ranks = plan_load(scene.history, {{"jet", "0"}, kRanks + 1, kKilobytes, 1});
  for (RankPlan& rank : ranks) rank = {rank.run, Encode::kRank, false, rank.threads};
  RankPlan straggler = std::move(ranks.back());
  ranks.pop_back();
  scene.add_ranks(std::move(ranks));
  while (scene.history.decided.empty()) co_await sleep(scene.loop, 10ms);
  {
    const Undo hung = scene.world.files.hung.impose();
    co_await sleep(scene.loop, random.up_to(1500ms));
    co_await lose_and_repair(scene);
    co_await ending.every_send_ends(30s);
    co_await sleep(scene.loop, 3s);  // A ledger that has lost a member moves once its lease has ended.
    // One that restarts forgets the successors of its stripes.
    if (random.chance(0.3)) {
      Host& host = any_helper(scene);
      scene.cluster.kill(host, true);
      scene.cluster.start(host);
      co_await sleep(scene.loop, 10s);
    }
    if (random.chance(0.7)) co_await lose_and_repair(scene);
  }
  co_await sleep(scene.loop, random.around(10ms, 8s));
  scene.add_rank(std::move(straggler));
  co_await ending.every_send_ends(120s);
  co_await ending.complete_steps_are_published(60s);
  scene.data.results_have_the_values_sent();
  scene.scheduler.stop();
}

}  // namespace tp::sim
