#include "etcd_outage.hpp"

#include "checks/ending.hpp"

namespace tp::sim {
namespace {

constexpr uint32_t kOutageBlocks = 6;

Revision last_intent(const Scene& scene, const RunId& run) {
  const auto& rows = scene.world.etcd.rows();
  const auto intent = rows.find(keys::intent(run));
  return intent == rows.end() ? 0 : intent->second.modified;
}

// Several drainers make rival drivers, and may take a helper that one of them has chosen.
Task<> drain_some(Scene& scene, RunId run) {
  const std::vector<Identity> members = scene.history.runs.at(run).entry.ledger.members;
  scene.cluster.drain(*scene.cluster.find(scene.random.pick(members).id));
  for (uint64_t more = scene.random.from_to(0, 3); more > 0; --more) {
    co_await sleep(scene.loop, scene.random.around(100us, 30ms));
    const std::vector<Host*> serving = scene.cluster.in_state(Host::State::kServing);
    scene.cluster.drain(*scene.random.pick(serving));
  }
}

}  // namespace

Task<> play_etcd_outage(Scene& scene) {
  const RunId run{"steady", "0"};
  Ending ending(scene);
  for (int i = 0; i < 8; ++i) scene.cluster.add(i);
  co_await sleep(scene.loop, 500ms);
  std::vector<Duration> times;
  for (Duration time = 0s; time < 6s; time += 200ms) times.push_back(time);
  scene.add_ranks(plan_steps(scene.history, run, kOutageBlocks, kOutageBlocks, times));
  co_await sleep(scene.loop, scene.random.around(1s, 2s));

  const Revision before = last_intent(scene, run);
  Scope drains;
  drains.spawn(drain_some(scene, run));
  while (last_intent(scene, run) == before) co_await sleep(scene.loop, 200us);
  co_await sleep(scene.loop, scene.random.around(1ms, 80ms));
  {
    scene.scheduler.trace("FAULT etcd: down");
    const Undo down = scene.world.etcd.down.impose();
    co_await ending.every_send_ends(20s);
    co_await ending.complete_steps_are_published(20s);
    // Whatever was chosen meanwhile must then be found on the disks.
    const double chance = scene.random.chance(0.5) ? 0 : 0.7;
    for (Host* host : scene.cluster.in_state(Host::State::kServing)) {
      if (!scene.random.chance(chance)) continue;
      scene.cluster.kill(*host, true);
      scene.cluster.start(*host);
    }
  }
  co_await ending.drains_finish();
  co_await ending.garbage_goes();
  scene.scheduler.stop();
}

}  // namespace tp::sim
