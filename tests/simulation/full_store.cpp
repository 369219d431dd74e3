#include "full_store.hpp"

#include "checks/ending.hpp"
#include "common/usage/user_settings.hpp"

namespace tp::sim {

Task<> play_full_store(Scene& scene) {
  constexpr uint64_t kKilobytes = 48;
  constexpr uint32_t kRanks = 4;
  constexpr uint64_t kStepBytes = kRanks * kKilobytes << 10;
  Random& random = scene.random;
  Files& files = scene.world.files;
  Ending ending(scene);
  HelperConfig& limits = scene.cluster.limits();
  limits.staging_bytes = random.from_to(3, 6) * kStepBytes;
  limits.cache_bytes = HelperConfig().cache_bytes;
  limits.ledger.idle_time = HelperConfig().ledger.idle_time;
  files.capacity = random.from_to(6, 12) * kStepBytes;
  if (random.chance(0.25))
    invariant(write_user_setting(files, "user", Quota{files.capacity}).has_value(), "writing cannot fail");
  const size_t staying = domains_to_bear(scene.failures);
  const size_t leaving = random.from_to(0, 3);
  for (size_t i = 0; i < staying + leaving; ++i) scene.cluster.add(i);
  co_await sleep(scene.loop, 500ms);

  std::vector<RankPlan> late;
  for (size_t run = random.from_to(1, 3); run > 0; --run) {
    std::vector<RankPlan> ranks =
        plan_load(scene.history, {{"jet", std::to_string(run)}, kRanks, kKilobytes, 24, 100ms});
    late.push_back(std::move(ranks.back()));
    ranks.pop_back();
    scene.add_ranks(std::move(ranks));
  }
  std::optional<Undo> outage;
  co_await sleep(scene.loop, 1s);
  if (random.chance(0.25)) outage.emplace(files.full.impose());
  co_await sleep(scene.loop, 10s);
  for (size_t i = 0; i < leaving; ++i) {
    const std::vector<Host*> serving = scene.cluster.in_state(Host::State::kServing);
    Host& host = *random.pick(serving);
    i == 0 && random.chance(0.4) ? scene.cluster.kill(host, true) : scene.cluster.drain(host);
  }
  co_await sleep(scene.loop, 10s);
  outage.reset();
  scene.add_ranks(std::move(late));
  co_await sleep(scene.loop, 30s);
  for (const auto& [id, run] : scene.history.runs)
    scene.scheduler.require(run.durable_steps > 0, "next_step_gets_in", "{} is stuck", to_string(id));
  invariant(remove_user_setting(files, "user", Quota::kName).has_value(), "removing cannot fail");
  co_await ending.every_send_ends(600s);
  co_await ending.complete_steps_are_published(120s);
  co_await ending.drains_finish();
  scene.scheduler.stop();
}

}  // namespace tp::sim
