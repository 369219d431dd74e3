#include "ill_shards.hpp"

#include "checks/ending.hpp"
#include "common/store/results.hpp"

namespace tp::sim {
namespace {

constexpr Duration kPeriod = 500ms;
constexpr Duration kIllFor = 40s;
constexpr Duration kMostLag = 4s;
// It reads the packs, so it waits for a shard that is slow or has just fallen silent.
constexpr Duration kMostLagOfAnAnalysis = 15s;
// The holder refuses a flush only after 5 s, and the other members wait for an assembler that hangs.
constexpr Duration kMostLagBesideAHungMount = 20s;
// A manifest that is on its way at a loss cannot be called back.
constexpr Duration kManifestsFlight = 1s;

std::vector<Duration> step_times(Duration until) {
  std::vector<Duration> times;
  for (Duration due = 0s; due < until; due += kPeriod) times.push_back(due);
  return times;
}

bool is_analysed(const Scene& scene, const RunId& run) {
  return wants_analysis(scene.history.runs.at(run).declaration.fields.front());
}

Task<> keeps_up(Scene& scene, RunId run, Instant began, Duration during, Duration most_lag = kMostLag) {
  for (const Instant end = scene.loop.now() + during; scene.loop.now() < end;) {
    co_await sleep(scene.loop, kPeriod);
    const StepIndex published = scene.history.runs.at(run).durable_steps;
    scene.scheduler.require(scene.loop.now() < began + kPeriod * static_cast<int>(published) + most_lag,
                            "ill_shard_holds_up_no_step", "step {} is not published", published);
  }
}

void later_steps_avoid(Scene& scene, ShardId lost, const std::map<RunId, StepIndex>& published_before) {
  for (const auto& [id, first] : published_before) {
    const RunFacts& run = scene.history.runs.at(id);
    for (StepIndex step = first; step < run.durable_steps; ++step) {
      const RunId& whole = scene.history.whole_id(id);
      const Buffer bytes = scene.world.files.read_all(layout::manifest(whole, step)).value();
      const Manifest manifest = decode_manifest(run.declaration, bytes.span()).value();
      for (const std::string& name : manifest.files) {
        scene.scheduler.require(scene.world.files.home_of(layout::step_file(whole, step, name)) != lost,
                                "later_steps_avoid_a_lost_shard", "step {} of {} names {}", step,
                                to_string(id), name);
      }
    }
  }
}

// The staging space holds a fraction of what the ranks send meanwhile.
Task<> play_silent_catalog(Scene& scene, Ending& ending) {
  const Undo silence = scene.world.files.catalog.hung.impose();
  scene.scheduler.trace("FAULT catalog: hung");
  co_await ending.every_send_ends(kIllFor + 15s);
}

// Its packs are written long before its steps are complete. Gives the rank that they wait for.
RankPlan begin_waiting_run(Scene& scene, bool sends_twice = false) {
  std::vector<RankPlan> ranks = plan_steps(scene.history, {"waiting", "0"}, 8, 8, step_times(3 * kPeriod));
  RankPlan late = std::move(ranks.back());
  ranks.pop_back();
  if (sends_twice) scene.add_ranks(ranks);
  scene.add_ranks(std::move(ranks));
  return late;
}

void replace_a_helper(Scene& scene) {
  scene.cluster.add();
  const std::vector<Host*> serving = scene.cluster.in_state(Host::State::kServing);
  scene.cluster.drain(*scene.random.pick(serving));
}

// A block that is sent twice has surplus copies, so those that stay need not be where its vote says.
Task<> play_hung_mount(Scene& scene, RunId steady, Instant began) {
  const std::vector<Host*> hosts = scene.cluster.running();
  Host& victim = *scene.random.pick(hosts);
  const Undo hung = victim.site.hung_store.impose();
  scene.scheduler.trace("FAULT {}: hung_store", victim.site.name);
  RankPlan late = begin_waiting_run(scene, true);
  co_await keeps_up(scene, steady, began, 10s, kMostLagBesideAHungMount);
  const RunId waiting = late.run;
  scene.add_rank(std::move(late));
  co_await keeps_up(scene, steady, began, kMostLagBesideAHungMount, kMostLagBesideAHungMount);
  scene.scheduler.require(scene.history.runs.at(waiting).durable_steps > 0, "ill_shard_holds_up_no_step",
                          "the run that waited has no step");
}

// A helper drains first, so that nobody tells of its packs, and the assembler must search for them.
Task<> play_retirement(Scene& scene, Ending& ending, ShardId retired, RunId steady, Instant began) {
  Files::Part& shard = scene.world.files.shards[retired];
  RankPlan late = begin_waiting_run(scene);
  co_await keeps_up(scene, steady, began, 4s);
  replace_a_helper(scene);
  co_await keeps_up(scene, steady, began, 2s);
  shard.state = ShardState::kRetiring;
  scene.scheduler.trace("shard {} is being retired", retired);
  const bool comes_meanwhile = scene.random.chance(0.5);
  if (comes_meanwhile) scene.add_rank(late);
  co_await keeps_up(scene, steady, began, 10s);
  shard.state = ShardState::kRetired;
  const Undo switched_off = shard.down.impose();
  scene.scheduler.trace("shard {} is retired, and switched off", retired);
  if (!comes_meanwhile) scene.add_rank(late);
  co_await keeps_up(scene, steady, began, 10s);
  co_await ending.every_send_ends(60s);
  co_await ending.complete_steps_are_published(10s);
}

Task<> play_lost_shard(Scene& scene, Ending& ending, ShardId lost, RunId steady, Instant began) {
  Random& random = scene.random;
  Files::Part& shard = scene.world.files.shards[lost];
  RankPlan late = begin_waiting_run(scene);
  co_await sleep(scene.loop, 4s);
  // An analysis goes on only once its read has failed.
  const Undo gone = (random.chance(0.5) && !is_analysed(scene, steady) ? shard.hung : shard.down).impose();
  scene.scheduler.trace("FAULT shard {}: lost", lost);
  co_await sleep(scene.loop, kManifestsFlight);
  std::map<RunId, StepIndex> published;
  for (const auto& [id, run] : scene.history.runs) published[id] = run.durable_steps;
  co_await keeps_up(scene, steady, began, 5s);
  if (random.chance(0.5)) shard.state = ShardState::kForgotten;
  co_await keeps_up(scene, steady, began, 5s);
  scene.add_rank(std::move(late));
  co_await keeps_up(scene, steady, began, 10s);
  co_await ending.every_send_ends(60s);
  co_await ending.complete_steps_are_published(10s);
  later_steps_avoid(scene, lost, published);
}

}  // namespace

Task<> play_ill_shards(Scene& scene) {
  static constexpr std::array kIllnesses{"slow", "hung", "full", "down"};
  enum Other : uint8_t { kLost = kIllnesses.size(), kSilentCatalog, kRetired, kHungMount, kKinds };
  Random& random = scene.random;
  Files& files = scene.world.files;
  files.shards.resize(random.from_to(3, 6));
  const uint64_t kind = random.below(kKinds);
  const bool catalog_is_ill = kind == kSilentCatalog;
  files.first_has_catalog = !catalog_is_ill && random.chance(0.5);
  const auto ill = static_cast<ShardId>(random.from_to(1, files.shards.size() - 1));
  if (kind == kHungMount && random.chance(0.5)) files.shards.clear();  // A plain folder.
  HelperConfig& limits = scene.cluster.limits();
  limits.staging_bytes = catalog_is_ill ? uint64_t{256} << 10 : HelperConfig().staging_bytes;
  limits.cache_bytes = HelperConfig().cache_bytes;
  limits.ledger.idle_time = HelperConfig().ledger.idle_time;
  limits.least_early_flush = 1;
  for (uint64_t left = random.from_to(4, 7); left > 0; --left) scene.cluster.add();
  co_await sleep(scene.loop, 500ms);

  Ending ending(scene);
  const RunId steady{"steady", "0"};
  const Instant began = scene.loop.now();
  scene.add_ranks(plan_steps(scene.history, steady, 8, 8, step_times(kIllFor + 6s)));
  co_await sleep(scene.loop, random.around(2s, 5s));
  if (kind == kLost) {
    co_await play_lost_shard(scene, ending, ill, steady, began);
    co_return scene.scheduler.stop();
  }
  if (catalog_is_ill) {
    co_await play_silent_catalog(scene, ending);
  } else if (kind == kRetired) {
    co_await play_retirement(scene, ending, ill, steady, began);
  } else if (kind == kHungMount) {
    co_await play_hung_mount(scene, steady, began);
  } else {
    Files::Part& shard = files.shards[ill];
    const Undo illness = std::array{&shard.slow, &shard.hung, &shard.full, &shard.down}.at(kind)->impose();
    scene.scheduler.trace("FAULT shard {}: {}", ill, kIllnesses.at(kind));
    const bool is_awaited = is_analysed(scene, steady) && (shard.slow || shard.hung);
    const Duration most_lag = is_awaited ? kMostLagOfAnAnalysis : kMostLag;
    co_await keeps_up(scene, steady, began, kIllFor / 2, most_lag);
    if (random.chance(0.3)) replace_a_helper(scene);
    co_await keeps_up(scene, steady, began, kIllFor / 2, most_lag);
  }
  // The writes that have lost to a hedge land only now, long after their steps were published.
  co_await ending.every_send_ends(60s);
  co_await ending.complete_steps_are_published(10s);
  co_await ending.drains_finish();
  co_await ending.garbage_goes();
  scene.data.results_have_the_values_sent();
  scene.scheduler.stop();
}

}  // namespace tp::sim
