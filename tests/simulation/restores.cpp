#include "restores.hpp"

#include "checks/ending.hpp"

namespace tp::sim {
namespace {

constexpr uint32_t kBlocks = 4;
constexpr StepIndex kSteps = 8;
constexpr Duration kStepTime = 6s;

// Each rank is later than the one before, so some step is always half built.
void add_job(Scene& scene, const RunId& run) {
  std::vector<Duration> times;
  const Duration start = scene.random.up_to(kStepTime);
  for (int64_t step = 0; step < int64_t{kSteps}; ++step) times.push_back(start + step * kStepTime);
  std::vector<RankPlan> ranks = plan_steps(scene.history, run, kBlocks, kBlocks, times);
  for (int64_t rank = 0; rank < kBlocks; ++rank) {
    for (Errand& errand : ranks[rank].threads.front()) errand.due += rank * kStepTime / 2;
  }
  scene.add_ranks(std::move(ranks));
}

Task<> resize(Scene& scene, std::vector<Etcd::Backup>& backups) {
  for (uint64_t left = scene.random.from_to(1, 6); left > 0; --left) {
    co_await sleep(scene.loop, scene.random.around(1ms, 4s));
    if (scene.random.chance(0.5)) backups.push_back(scene.world.etcd.back_up());
    scene.cluster.add();
    const std::vector<Host*> serving = scene.cluster.in_state(Host::State::kServing);
    if (serving.size() > 4) scene.cluster.drain(*scene.random.pick(serving));
  }
  co_await sleep(scene.loop, scene.random.around(1ms, 2s));
}

Task<> bring_back(Scene& scene) {
  for (uint64_t left = scene.random.chance(0.4) ? domains_to_bear(scene.failures) : 0; left > 0; --left)
    scene.cluster.add();
  const Duration pace = scene.random.around(1ms, 5s);
  for (;;) {
    const std::vector<Host*> down = scene.cluster.in_state(Host::State::kDown);
    if (down.empty()) break;
    co_await sleep(scene.loop, scene.random.up_to(pace));
    Host& host = *scene.random.pick(down);
    scene.cluster.start(host);
    if (scene.random.chance(0.3)) scene.cluster.drain(host);
  }
  while (scene.cluster.in_state(Host::State::kServing).size() < domains_to_bear(scene.failures))
    scene.cluster.add();
}

// With an old disk it does not know all of its ledgers, and may drain before etcd names it as their member.
Task<> forget_if_drained(Scene& scene, const Host& host) {
  const ForgetHelper request{host.site.name};
  for (;;) {
    co_await sleep(scene.loop, 5s);
    if (host.state == Host::State::kDrained) co_await scene.ask(request);
  }
}

}  // namespace

Task<> play_restores(Scene& scene) {
  const std::array runs{RunId{"a", "0"}, RunId{"b", "0"}, RunId{"closed", "0"}};
  Ending ending(scene);
  Scope operators;
  scene.answers.allows_doubt = true;
  scene.answers.most_stall = 1h;
  if (scene.random.chance(0.5)) scene.cluster.limits().ledger.idle_time = scene.random.around(300ms, 3s);
  std::vector<Etcd::Backup> backups{scene.world.etcd.back_up()};
  for (uint64_t left = scene.random.from_to(3, 7); left > 0; --left) scene.cluster.add();
  for (const RunId& run : runs) add_job(scene, run);
  co_await sleep(scene.loop, scene.random.around(100ms, 10s));
  Host& aged = scene.random.pick(scene.cluster.hosts);
  const Disk::Image old_votes = aged.votes.image();

  for (uint64_t rounds = scene.random.from_to(1, 3); rounds > 0; --rounds) {
    {
      const Undo no_store = scene.random.chance(0.4) ? scene.world.files.down.impose() : Undo([] {});
      co_await resize(scene, backups);
      backups.push_back(scene.world.etcd.back_up());
      for (Host* host : scene.cluster.running()) scene.cluster.kill(*host, scene.random.chance(0.5));
      co_await sleep(scene.loop, 10s);
    }
    scene.scheduler.trace("etcd is restored");
    scene.world.etcd.restore(scene.random.pick(backups));
    const bool ages = rounds == 1 && aged.state == Host::State::kDown && scene.random.chance(0.5);
    if (ages) aged.votes.replace_with(old_votes);
    co_await bring_back(scene);
    if (ages) operators.spawn(forget_if_drained(scene, aged));
  }
  const CloseRun close{runs.back()};
  co_await scene.ask(close);
  co_await ending.every_send_ends(120s);
  co_await ending.drains_finish();
  co_await ending.complete_steps_are_published(60s);
  for (const RunId& run : std::span(runs).first(2)) {
    scene.scheduler.require(scene.history.runs.at(run).durable_steps == kSteps, "run_goes_on",
                            "{} lacks steps", to_string(run));
  }
  scene.data.results_have_the_values_sent();
  scene.scheduler.stop();
}

}  // namespace tp::sim
