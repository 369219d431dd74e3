#include "swings.hpp"

#include "checks/ending.hpp"
#include "faults/helper_faults.hpp"

namespace tp::sim {
namespace {

// Each drainer hears of its signal at a slightly different time, and of the others' later still.
Task<> swing(Scene& scene, size_t& domains, bool is_timed) {
  constexpr Duration kGrace = 2s;
  Random& random = scene.random;
  const size_t count = random.from_to(1, 4);
  for (size_t i = 0; i < count; ++i) scene.cluster.add(domains++);
  const auto has_joined = [](const Host* host) { return host->lives.back().helper->serving(); };
  for (const Instant until = scene.loop.now() + 1min;
       scene.loop.now() < until &&
       !std::ranges::all_of(scene.cluster.in_state(Host::State::kServing), has_joined);)
    co_await sleep(scene.loop, 100ms);
  std::vector<Host*> drainers;
  while (drainers.size() < count) {
    const std::vector<Host*> serving = scene.cluster.in_state(Host::State::kServing);
    scene.cluster.drain(*drainers.emplace_back(random.pick(serving)));
    co_await sleep(scene.loop, random.around(10us, 20ms));
  }
  co_await sleep(scene.loop, kGrace);
  for (const Host* host : drainers) {
    scene.scheduler.require(!is_timed || host->state == Host::State::kDrained, "drain_beats_the_scheduler",
                            "{} still drains", host->site.name);
  }
}

// One record of each pack stays until the store has answered. A third copy is in order only as often as
// a helper has made one for a backlog.
void surplus_copies_have_gone(Scene& scene) {
  size_t blocks = 0;
  size_t surplus = 0;
  uint64_t reinforced = scene.scheduler.counters["record_reinforced"];
  for (const Host* host : scene.cluster.running())
    reinforced += host->lives.back().helper->report().counters["record_reinforced"];
  for (const Version& version : scene.history.versions) {
    size_t copies = 0;
    for (const Host* host : scene.cluster.running())
      copies += std::ranges::count(host->records.held(), version.label);
    blocks += version.saved ? 1 : 0;
    const size_t extra = copies - std::min<size_t>(copies, scene.failures + 1);
    const size_t excused = extra > 0 && reinforced > 0 ? 1 : 0;
    reinforced -= excused;
    surplus += extra - excused;
  }
  const size_t most = scene.cluster.running().size();
  scene.scheduler.require(surplus <= most, "surplus_copies_go", "{} blocks have {} copies too many", blocks,
                          surplus);
}

}  // namespace

Task<> play_swings(Scene& scene, Aim& aim) {
  constexpr uint32_t kRanks = 24;
  Random& random = scene.random;
  Ending ending(scene);
  HelperFaults faults(scene, aim);
  if (random.chance(0.5)) scene.history.least_striped_bytes = 0;
  scene.seating = {.ranks_on_a_machine = kRanks, .sharing = 1};
  scene.cluster.limits().ledger.idle_time = 10min;
  scene.cluster.limits().staging_bytes = HelperConfig().staging_bytes;
  size_t domains = 0;
  for (size_t left = domains_to_bear(scene.failures) + random.from_to(2, 6); left > 0; --left)
    scene.cluster.add(domains++);
  co_await sleep(scene.loop, 500ms);

  const Load load{.run = {"jet", "0"}, .ranks = kRanks, .steps = 1, .first_step_takes = 100us};
  std::vector<RankPlan> ranks = plan_load(scene.history, load);
  for (RankPlan& rank : ranks) rank.encode = Encode::kRank;
  RankPlan straggler = std::move(ranks.back());
  ranks.pop_back();
  scene.add_ranks(std::move(ranks));
  co_await ending.every_send_ends(30s);

  Files& files = scene.world.files;
  const std::vector<Condition*> troubles{&files.slow, &files.full, &files.down, &files.hung};
  std::optional<Undo> outage(random.pick(troubles)->impose());
  const bool has_faults = random.chance(0.6);
  const bool has_restarts = has_faults && random.chance(0.4);
  std::list<Undo> slow_links;  // So that holders' questions cross.
  const bool has_slow_links = has_faults && random.chance(0.5);
  for (size_t swings = random.from_to(3, 8); swings > 0; --swings) {
    Scope strikes;
    for (Host* host : has_slow_links ? scene.cluster.running() : std::vector<Host*>())
      slow_links.push_back(host->site.slow_network.impose());
    if (has_faults) {
      const std::vector<Host*> serving = scene.cluster.in_state(Host::State::kServing);
      Host& host = *random.pick(serving);
      Task<> fault = has_restarts && random.chance(0.5) ? faults.crash(host, 100ms) : faults.pause(host, 3s);
      co_await fault;
      strikes.spawn(impose(scene, random.pick(serving)->site.lagging_etcd, 5s));
      co_await sleep(scene.loop, random.up_to(4s));
    }
    co_await swing(scene, domains, !has_faults);
  }
  slow_links.clear();
  co_await sleep(scene.loop, 15s);
  surplus_copies_have_gone(scene);

  outage.reset();
  scene.add_rank(std::move(straggler));
  co_await ending.every_send_ends(120s);
  co_await ending.complete_steps_are_published(60s);
  co_await ending.drains_finish();
  co_await ending.garbage_goes();
  scene.data.results_have_the_values_sent();
  scene.scheduler.stop();
}

}  // namespace tp::sim
