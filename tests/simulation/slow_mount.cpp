#include "slow_mount.hpp"

#include "checks/ending.hpp"

namespace tp::sim {

Task<> play_slow_mount(Scene& scene) {
  const RunId run{"steady", "0"};
  Ending ending(scene);
  for (uint64_t left = scene.random.from_to(4, 7); left > 0; --left) scene.cluster.add();
  co_await sleep(scene.loop, 500ms);
  std::vector<Duration> times;
  for (Duration due = 0s; due < 8s; due += 200ms) times.push_back(due);
  scene.add_ranks(plan_steps(scene.history, run, 2, 2, times));
  co_await sleep(scene.loop, scene.random.around(1s, 3s));

  Host& first = *scene.cluster.find(scene.history.runs.at(run).entry.ledger.members.front().id);
  scene.scheduler.trace("FAULT {}: slow_store", first.site.name);
  const Undo slow_mount = first.site.slow_store.impose();
  {  // A backup often overtakes the slow member before that can yield, unless the whole store is slow.
    const Undo slow_store = scene.random.chance(0.5) ? scene.world.files.slow.impose() : Undo([] {});
    co_await sleep(scene.loop, 30s);
  }
  co_await ending.every_send_ends(60s);
  co_await ending.complete_steps_are_published(120s);
  scene.data.results_have_the_values_sent();
  scene.scheduler.stop();
}

}  // namespace tp::sim
