#include "ageing.hpp"

#include "checks/ending.hpp"

namespace tp::sim {
namespace {

constexpr uint32_t kAgeingBlocks = 4;

// A rank for each block. The first `early` of all their sends, by step and then by block, are returned, and
// `later` gets the rest.
std::vector<RankPlan> plan_two_jobs(Scene& scene, const RunId& run, size_t steps, size_t early,
                                    std::vector<RankPlan>& later) {
  std::vector<RankPlan> first =
      plan_steps(scene.history, run, kAgeingBlocks, kAgeingBlocks, std::vector(steps, Duration(0)));
  later = first;
  const auto is_early = [&](const Errand& errand) {
    return errand.step * kAgeingBlocks + errand.slot < early;
  };
  for (RankPlan& plan : first) std::erase_if(plan.threads.front(), std::not_fn(is_early));
  for (RankPlan& plan : later) std::erase_if(plan.threads.front(), is_early);
  return first;
}

Task<> start_helpers(Scene& scene) {
  for (int i = 0; i < 6; ++i) scene.cluster.add();
  co_await sleep(scene.loop, 500ms);
}

void nothing_is_left_of(Scene& scene, const RunId& run, double other_ledgers) {
  double ledgers = 0;
  for (const Host* host : scene.cluster.running())
    ledgers += host->lives.back().helper->report().gauges.at("ledgers");
  const auto& rows = scene.world.etcd.rows();
  scene.scheduler.require(
      !rows.contains(keys::run(scene.history.runs.at(run).entry.declaration.id)) && ledgers == other_ledgers,
      "idle_run_leaves", "{} is still in etcd, or helpers have {} ledgers", to_string(run), ledgers);
}

}  // namespace

Task<> play_idle(Scene& scene) {
  constexpr Duration kPeriod = 10min;
  const RunId seldom{"seldom", "0"};
  const RunId dead{"dead", "0"};
  Ending ending(scene);
  co_await start_helpers(scene);
  std::vector<RankPlan> restarted;
  scene.add_ranks(plan_two_jobs(scene, dead, 3, 6, restarted));
  co_await ending.every_send_ends(10s);
  for (SimulatedRank& rank : scene.ranks) rank.kill();
  const std::vector<Duration> times{0s, kPeriod};
  scene.add_ranks(plan_steps(scene.history, seldom, 1, 1, times));
  co_await sleep(scene.loop, kPeriod - 1s);
  nothing_is_left_of(scene, dead, domains_to_bear(scene.failures));
  {
    const Undo no_etcd = scene.world.etcd.down.impose();
    const Undo no_store = scene.world.files.down.impose();
    co_await ending.every_send_ends(4s);
  }
  co_await sleep(scene.loop, 10s);
  {
    const Undo paused = scene.random.pick(scene.cluster.hosts).process().pause();
    scene.add_ranks(std::move(restarted));
    co_await ending.every_send_ends(10s);
  }
  co_await ending.complete_steps_are_published(60s);
  scene.scheduler.stop();
}

// Computing takes no time here, so the helpers' turns are counted instead.
Task<> play_herd(Scene& scene) {
  constexpr uint64_t kRuns = 1000;
  constexpr uint64_t kMostTurnsForARun = 600;
  Ending ending(scene);
  co_await start_helpers(scene);
  scene.seating = {kRuns, 1};
  scene.answers.most_stall = 30s;
  const std::vector<Duration> once(1, 0s);
  for (uint64_t number = 0; number < kRuns; ++number)
    scene.add_ranks(plan_steps(scene.history, {fmt::format("herd{}", number), "0"}, 1, 1, once));
  co_await ending.every_send_ends(30s);
  uint64_t turns = 0;
  for (Host* host : scene.cluster.running()) turns += host->process().turns;
  scene.scheduler.require(turns < kRuns * kMostTurnsForARun, "opens_wake_only_their_own",
                          "helpers took {} turns for each run", turns / kRuns);
  scene.scheduler.stop();
}

Task<> play_restored(Scene& scene) {
  const RunId going{"going", "0"};
  const RunId closed{"closed", "0"};
  Ending ending(scene);
  co_await start_helpers(scene);
  std::vector<RankPlan> going_on;
  std::vector<RankPlan> refused;
  scene.add_ranks(plan_two_jobs(scene, going, 4, 10, going_on));
  scene.add_ranks(plan_two_jobs(scene, closed, 2, 5, refused));
  co_await sleep(scene.loop, scene.random.around(10ms, 300ms));
  while (scene.history.runs.at(going).entry.ledger.parked()) co_await sleep(scene.loop, 1ms);
  const Etcd::Backup backup = scene.world.etcd.back_up();
  std::map<Host*, Disk::Image> journals;
  for (Host* host : scene.cluster.running()) journals[host] = host->votes.image();
  co_await ending.every_send_ends(10s);
  for (uint64_t moves = scene.random.from_to(1, 5); moves > 0; --moves) {
    scene.cluster.add();
    scene.cluster.drain(
        *scene.cluster.find(scene.random.pick(scene.history.runs.at(going).entry.ledger.members).id));
    co_await ending.drains_finish();
  }
  const CloseRun close{closed};
  const Result<NoReply> done = co_await scene.ask(close);
  scene.scheduler.require(done.has_value(), "run_closes", "{} does not", to_string(closed));

  // Members that have had the time to drop their copies may get back just those that agree with the backup.
  const bool revives = scene.random.chance(0.5);
  if (revives) co_await sleep(scene.loop, 2s);
  const std::vector<Host*> hosts = scene.cluster.running();
  for (Host* host : hosts) {
    scene.cluster.kill(*host, true);
    if (revives) host->votes.revive_only(journals[host]);
  }
  co_await sleep(scene.loop, 10s);
  scene.scheduler.trace("etcd is restored");
  scene.world.etcd.restore(backup);
  for (Host* host : hosts) scene.cluster.start(*host);
  scene.answers.most_stall = 30s;
  scene.add_ranks(std::move(going_on));
  scene.add_ranks(std::move(refused));
  co_await ending.every_send_ends(60s);
  co_await ending.complete_steps_are_published(60s);
  scene.scheduler.require(scene.history.runs.at(going).durable_steps == 4, "run_goes_on",
                          "steps are missing");
  scene.scheduler.stop();
}

}  // namespace tp::sim
