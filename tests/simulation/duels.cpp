#include "duels.hpp"

#include "checks/ending.hpp"

namespace tp::sim {
namespace {

Task<> garble(Scene& scene, std::set<uint16_t> types, Duration time) {
  Random& random = scene.random;
  const Undo storm = scene.world.fabric.raise({.loss = 0.2 + 0.4 * random.fraction(),
                                               .delays = 0.5 * random.fraction(),
                                               .longest_delay = random.around(5ms, 500ms),
                                               .only = std::move(types)});
  co_await sleep(scene.loop, time);
}

}  // namespace

Task<> play_duels(Scene& scene, Aim& aim) {
  constexpr uint32_t kRivals = 16;
  constexpr int kHandovers = 4;
  const RunId run{"jet", "0"};
  Ending ending(scene);
  scene.cluster.limits().ledger.idle_time = 1h;
  for (size_t domain = 0; domain < 6; ++domain) scene.cluster.add(domain);
  co_await sleep(scene.loop, 500ms);

  // The other block never comes, so the votes stay in the ledger.
  const Duration spread = scene.random.around(20ms, 1s);
  RankPlan rank = plan_steps(scene.history, run, 2, 1, {}).front();
  for (uint32_t variant = 0; variant < kRivals; ++variant) {
    rank.threads = {{Errand{.due = 500ms + scene.random.up_to(spread), .variant = variant}}};
    scene.add_rank(rank);
  }
  std::set votes{Accept::kType};
  if (scene.random.chance(0.3)) votes.insert(Prepare::kType);
  Scope second_storm;  // So that most votes reach one member at best.
  second_storm.spawn(garble(scene, votes, 4s));
  co_await garble(scene, votes, 4s);
  co_await ending.every_send_ends(60s);

  const std::set successors{Seal::kType, Nominate::kType};
  for (int handover = 0; handover < kHandovers; ++handover) {
    const std::vector<Identity> members = scene.history.runs.at(run).entry.ledger.members;
    Host& member = *scene.cluster.find(scene.random.pick(members).id);
    if (handover % 2 == 0) {
      scene.cluster.drain(member);
    } else {
      scene.cluster.kill(member, true);
      scene.cluster.start(member);
    }
    co_await garble(scene, successors, 30s);
    co_await ending.drains_finish();
  }
  for (const Host* host : scene.cluster.running()) aim.replay_to(*host);
  co_await ending.garbage_goes();
  scene.scheduler.stop();
}

}  // namespace tp::sim
