#include "forgotten.hpp"

#include "checks/ending.hpp"
#include "helper/hold/pack_rules.hpp"

namespace tp::sim {
namespace {

Task<> forget_when_silent(Scene& scene, Host& host) {
  const ForgetHelper request{host.site.name};
  while (host.state == Host::State::kDown) {
    co_await sleep(scene.loop, scene.random.up_to(2s));
    const Result<NoReply> forgotten = co_await scene.ask(request);
    if (forgotten) host.state = Host::State::kForgotten;
  }
}

// Whoever drives may be paused at any point, and another then takes over.
Task<> pause_one_after_another(Scene& scene, Instant until) {
  while (scene.loop.now() < until) {
    const std::vector<Host*> hosts = scene.cluster.running();
    const Undo pause = scene.random.pick(hosts)->process().pause();
    co_await sleep(scene.loop, scene.random.around(1ms, 2s));
  }
}

}  // namespace

Task<> play_forgotten(Scene& scene) {
  constexpr uint32_t kBlocks = 6;
  const RunId run{"jet", "0"};
  Random& random = scene.random;
  Ending ending(scene);
  const bool has_snapshot = random.chance(0.5);
  scene.cluster.limits().ledger.idle_time = has_snapshot ? 4s : 1h;  // Ranks show life every 15 s or so.
  for (size_t domain = random.from_to(6, 8); domain > 0; --domain) scene.cluster.add(domain);
  co_await sleep(scene.loop, 500ms);

  // The first step is published, and the second lacks a block.
  const std::vector<Duration> times{0s, 1s};
  std::vector<RankPlan> ranks = plan_steps(scene.history, run, kBlocks, kBlocks, times);
  const RankPlan straggler = ranks.back();
  for (std::vector<Errand>& errands : ranks.back().threads)
    std::erase_if(errands, [](const Errand& errand) { return errand.step > 0; });
  scene.add_ranks(ranks);
  co_await ending.every_send_ends(30s);

  const Epoch& head = scene.history.runs.at(run).entry.ledger;
  // A record whose holders are both lost would be gone, and rightly so.
  const auto is_safe = [&](const Version& version) {
    return !version.saved || scene.data.is_in_store(version);
  };
  const auto is_ready = [&] {
    return head.parked() == has_snapshot && std::ranges::all_of(scene.history.versions, is_safe);
  };
  for (const Instant give_up = scene.loop.now() + kLongestWait + 30s;
       !is_ready() && scene.loop.now() < give_up;)
    co_await sleep(scene.loop, 1s);
  if (!scene.scheduler.require(is_ready(), "idle_run_is_stored", "{}", to_string(run))) co_return;
  if (has_snapshot) scene.add_rank(ranks.front());
  co_await ending.every_send_ends(30s);

  std::vector<Identity> lost = head.members;
  if (!has_snapshot || random.chance(0.3)) lost.erase(lost.begin() + random.from_to(0, lost.size() - 1));
  Scope operators;
  for (const Identity& member : lost) {
    Host& host = *scene.cluster.find(member.id);
    scene.cluster.kill(host, random.chance(0.5));
    operators.spawn(forget_when_silent(scene, host));
  }
  scene.add_rank(straggler);
  co_await pause_one_after_another(scene, scene.loop.now() + random.up_to(40s));
  co_await ending.every_send_ends(120s);
  co_await ending.complete_steps_are_published(60s);
  scene.data.results_have_the_values_sent();
  scene.scheduler.stop();
}

}  // namespace tp::sim
