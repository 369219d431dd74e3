#include "etcd_outage.hpp"

#include "checks/ending.hpp"

namespace tp::sim {
namespace {

constexpr uint32_t kOutageBlocks = 6;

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

Task<> start_steady_run(Scene& scene, RunId run) {
  for (int i = 0; i < 8; ++i) scene.cluster.add(i);
  co_await sleep(scene.loop, 500ms);
  std::vector<Duration> times;
  for (Duration time = 0s; time < 6s; time += 200ms) times.push_back(time);
  scene.add_ranks(plan_steps(scene.history, run, kOutageBlocks, kOutageBlocks, times));
  co_await sleep(scene.loop, scene.random.around(1s, 2s));
}

// The links that were decided meanwhile are then only on the helpers' disks.
Task<> lose_etcd_too(Scene& scene) {
  const std::vector<Host*> hosts = scene.cluster.running();
  for (Host* host : hosts) scene.cluster.kill(*host, scene.random.chance(0.5));
  co_await sleep(scene.loop, 10s);
  scene.scheduler.trace("etcd is emptied");
  scene.world.etcd.restore({});
  for (Host* host : hosts) scene.cluster.start(*host);
}

// The dead member comes back with an epoch whose end it has missed, and one that knew has gone for good.
Task<> drain_beside_a_dead_member(Scene& scene, RunId run) {
  Ending ending(scene);
  scene.scheduler.trace("FAULT the store: down");
  const Undo no_store = scene.world.files.down.impose();
  const std::vector<Identity> members = scene.history.runs.at(run).entry.ledger.members;
  const size_t first = scene.random.from_to(0, members.size() - 1);
  Host& dead = *scene.cluster.find(members[first].id);
  scene.cluster.kill(dead, scene.random.chance(0.5));
  co_await sleep(scene.loop, scene.random.around(100us, 1s));
  scene.cluster.drain(*scene.cluster.find(members[(first + 1) % members.size()].id));
  co_await ending.drains_finish();
  co_await ending.every_send_ends(20s);
  if (scene.random.chance(0.7)) co_await lose_etcd_too(scene);
  scene.cluster.start(dead);
}

Task<> drain_without_services(Scene& scene, RunId run) {
  Ending ending(scene);
  scene.scheduler.trace("FAULT etcd and the store: down");
  const Undo no_etcd = scene.world.etcd.down.impose();
  const Undo no_store = scene.world.files.down.impose();
  const Epoch& epoch = scene.history.runs.at(run).entry.ledger;
  for (uint64_t moves = scene.random.from_to(1, 3); moves > 0; --moves) {
    co_await sleep(scene.loop, scene.random.around(1ms, 1s));
    Host& leaver = *scene.cluster.find(scene.random.pick(epoch.members).id);
    scene.cluster.drain(leaver);
    co_await sleep(scene.loop, 2s);
    scene.scheduler.require(!epoch.parked() && !epoch.position_of(leaver.site.name),
                            "ledger_moves_without_services", "{} is still a member", leaver.site.name);
  }
  co_await ending.every_send_ends(20s);
  if (scene.random.chance(0.7)) co_await lose_etcd_too(scene);
}

}  // namespace

Task<> play_etcd_outage(Scene& scene) {
  const RunId run{"steady", "0"};
  Ending ending(scene);
  co_await start_steady_run(scene, run);

  Scope drains;
  const bool fails_first = scene.random.chance(0.5);
  if (!fails_first) {
    drains.spawn(drain_some(scene, run));
    co_await sleep(scene.loop, scene.random.around(100us, 80ms));
  }
  {
    scene.scheduler.trace("FAULT etcd: down");
    const Undo down = scene.world.etcd.down.impose();
    if (fails_first) drains.spawn(drain_some(scene, run));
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

Task<> play_blackout(Scene& scene) {
  const RunId run{"steady", "0"};
  Ending ending(scene);
  co_await start_steady_run(scene, run);
  if (scene.random.chance(0.4)) {
    co_await drain_beside_a_dead_member(scene, run);
  } else {
    co_await drain_without_services(scene, run);
  }
  co_await ending.complete_steps_are_published(60s);
  co_await ending.drains_finish();
  co_await ending.garbage_goes();
  scene.data.results_have_the_values_sent();
  scene.scheduler.stop();
}

}  // namespace tp::sim
