#include "run_seed.hpp"

#include "ageing.hpp"
#include "bursts.hpp"
#include "checks/ending.hpp"
#include "duels.hpp"
#include "etcd_outage.hpp"
#include "faults/faults.hpp"
#include "faults/setting_changes.hpp"
#include "forgotten.hpp"
#include "full_store.hpp"
#include "histories.hpp"
#include "hung_domain.hpp"
#include "ill_shards.hpp"
#include "lost_holders.hpp"
#include "lost_stripe.hpp"
#include "resends.hpp"
#include "restores.hpp"
#include "shared_faults.hpp"
#include "slow_mount.hpp"
#include "starved.hpp"
#include "swings.hpp"
#include "take_overs.hpp"
#include "whole_steps.hpp"

namespace tp::sim {
namespace {

Task<> start_pool(Scene& scene) {
  const uint64_t domains = domains_to_bear(scene.failures);
  scene.domains_fail =
      scene.failures > 1 && scene.regime == Regime::kOneFaultyHelper && scene.random.chance(0.4);
  for (uint64_t left = domains + scene.random.from_to(2, scene.domains_fail ? 8 : 4); left > 0; --left)
    scene.cluster.add(scene.domains_fail ? std::optional(left % domains) : std::nullopt);
  co_await sleep(scene.loop, 200ms);
}

// A stripe needs several records that wait in one uplink, and takes half of the domains.
Task<> start_pool_for_stripes(Scene& scene) {
  scene.seating.ranks_on_a_machine = scene.random.from_to(16, 64);
  scene.seating.sharing = 1;
  const uint64_t domains = scene.random.from_to(3 + scene.failures, 12);
  for (uint64_t i = std::max(domains, domains_to_bear(scene.failures) + scene.random.from_to(2, 6)); i > 0;
       --i)
    scene.cluster.add(i % domains);
  co_await sleep(scene.loop, 200ms);
}

Task<> run_with_faults(Scene& scene, Aim& aim, Ending& ending, Plot plot) {
  Workload workload = plot == Plot::kWhole
                          ? plan_whole_steps(scene.history)
                          : plan_workload(scene.history, plot == Plot::kCrowded || plot == Plot::kStriped);
  for (RankPlan& rank : workload.ranks) {
    if (plot == Plot::kStriped && scene.random.chance(0.9))
      rank.encode = std::max(rank.encode, Encode::kRank);
  }
  scene.add_ranks(std::move(workload.ranks));
  Faults faults(scene, aim, workload.span);
  if (plot == Plot::kRivals) faults.add_rivals();
  co_await sleep(scene.loop, workload.span + scene.random.around(100ms, 20s));
  while (!faults.have_begun()) co_await sleep(scene.loop, 500ms);
  if (!scene.has_one_fault()) co_return;
  co_await ending.every_send_ends(60s);
  co_await ending.complete_steps_are_published(60s);
  co_await ending.drains_finish();
  scene.faulty.clear();
}

// As an operator would: brings back what is down, and tops the pool up.
void mend_pool(Scene& scene) {
  scene.scheduler.trace("THE FAULTS END");
  for (Host* host : scene.cluster.in_state(Host::State::kDown)) scene.cluster.start(*host);
  while (scene.cluster.in_state(Host::State::kServing).size() < domains_to_bear(scene.failures))
    scene.cluster.add();
  for (size_t domain = 0; !scene.has_enough_domains(); ++domain) scene.cluster.add(domain);
}

Task<> play_round(Scene& scene, Aim& aim, Plot plot) {
  Ending ending(scene);
  co_await run_with_faults(scene, aim, ending, plot);
  mend_pool(scene);
  co_await ending.every_send_ends(120s);
  co_await ending.drains_finish();
  if (scene.regime == Regime::kDoubleFault) co_await ending.destroyed_blocks_are_reported();
  co_await ending.complete_steps_are_published(60s);
  co_await ending.garbage_goes();
  ending.unpublished_blocks_are_in_the_store();
  scene.data.results_have_the_values_sent();
}

// A pool that has had time to heal must bear the loss of another disk. Damage that nobody has read never
// heals.
Task<> play(Scene& scene, Aim& aim, Plot plot) {
  const bool is_striped = plot == Plot::kStriped || (plot == Plot::kWhole && scene.random.chance(0.3));
  if (is_striped || scene.random.chance(0.7)) scene.history.least_striped_bytes = 0;
  Scope operators;
  if (scene.failures > 1 && scene.regime != Regime::kDoubleFault && scene.random.chance(0.25))
    operators.spawn(change_setting(scene));
  Task<> starting = is_striped ? start_pool_for_stripes(scene) : start_pool(scene);
  co_await starting;
  if (plot == Plot::kCrowded) scene.add_rank(plan_large_run(scene.history));
  co_await play_round(scene, aim, plot);
  const auto is_damaged = [](const Host& host) { return host.votes.has_corrupt_entries(); };
  if (scene.regime == Regime::kChaos && std::ranges::none_of(scene.cluster.hosts, is_damaged) &&
      scene.random.chance(0.1)) {
    co_await sleep(scene.loop, 20s);
    scene.scheduler.count("second_round");
    co_await play_round(scene, aim, plot);
  }
  scene.scheduler.stop();
}

// One helper is silent at its own address, and then at that of a helper which ranks do not know to have left.
Task<> play_moved(Scene& scene) {
  constexpr Duration kSecondStep = 1s;
  co_await start_pool(scene);
  scene.add_rank(plan_large_run(scene.history));
  scene.add_ranks(plan_latecomers(scene.history, kSecondStep));
  co_await sleep(scene.loop, kSecondStep - 10ms);
  Host& leaver = scene.cluster.hosts.front();
  Host& mover = scene.cluster.hosts.back();
  scene.cluster.drain(leaver);
  {
    scene.scheduler.trace("FAULT {}: cut", mover.site.name);
    const Undo mute = mover.site.mute.impose();
    const Undo no_etcd = scene.random.chance(0.3) ? mover.site.no_etcd.impose() : Undo([] {});
    co_await sleep(scene.loop, scene.random.around(100ms, 900ms));
    while (leaver.running()) co_await sleep(scene.loop, 10ms);
    scene.cluster.kill(mover, true);
    scene.cluster.start(mover, leaver.config.address);
    Ending ending(scene);
    co_await ending.every_send_ends(60s);
  }
  scene.scheduler.stop();
}

// For a moment only two helpers are active, and a run is opened. Then one of its members dies.
Task<> play_refill(Scene& scene) {
  const RunId run{"opened", "0"};
  for (int i = 0; i < 4; ++i) scene.cluster.add();
  co_await sleep(scene.loop, 500ms);
  const std::vector<Duration> times{0s, 500ms, 1s};
  scene.add_ranks(plan_steps(scene.history, run, 2, 2, times));
  co_await sleep(scene.loop, scene.random.up_to(60ms));
  for (int i = 0; i < 2; ++i) {
    const std::vector<Host*> serving = scene.cluster.in_state(Host::State::kServing);
    scene.cluster.drain(*scene.random.pick(serving));
  }
  for (int i = 0; i < 2; ++i) scene.cluster.add();
  const Epoch& epoch = scene.history.runs.at(run).entry.ledger;
  while (epoch.parked()) co_await sleep(scene.loop, 1ms);
  co_await sleep(scene.loop, scene.random.up_to(80ms));
  scene.cluster.kill(*scene.cluster.find(scene.random.pick(epoch.members).id), true);
  Ending ending(scene);
  co_await ending.every_send_ends(20s);
  scene.scheduler.stop();
}

ComparedPlot compared_plot(Plot plot) {
  if (plot == Plot::kLongQueue) return play_long_queue;
  if (plot == Plot::kLongTail) return play_long_tail;
  if (plot == Plot::kFullLink) return play_full_link;
  if (plot == Plot::kShrink) return play_shrink;
  if (plot == Plot::kHog) return play_hog;
  if (plot == Plot::kPeak) return play_peak;
  if (plot == Plot::kPeakUnkept) return play_peak_unkept;
  if (plot == Plot::kLostUplink) return play_lost_uplink;
  return nullptr;
}

// The same seed without the fault, which is what P6 is measured from.
void measure_usual_stalls(Scene& measured, uint64_t seed, ComparedPlot plot) {
  constexpr Duration kAnyStall = 1min;
  Scene scene(seed, false, Regime::kOneFaultyHelper, measured.failures);
  scene.answers.most_stall = kAnyStall;
  Scope scope;
  scope.spawn(plot(scene, false));
  scene.scheduler.run();
  for (Host* host : scene.cluster.running()) scene.cluster.kill(*host, true);
  measured.scheduler.breach = scene.scheduler.breach;
  if (measured.scheduler.breach) measured.scheduler.breach->message += ", even without the fault";
  measured.answers.usual_stalls = scene.answers.stalls;
  for (const auto& [run, stall] : scene.answers.stalls)
    measured.scheduler.trace("Without the fault, {} stalls for {} ms", to_string(run), to_ms(stall));
}

// None if the seed chooses.
std::optional<Regime> regime_of(Plot plot) {
  if (plot == Plot::kPlain || plot == Plot::kCrowded || plot == Plot::kStriped || plot == Plot::kWhole)
    return std::nullopt;
  return plot == Plot::kLostStripe || plot == Plot::kFullStore || plot == Plot::kRivals ||
                 plot == Plot::kForgotten || plot == Plot::kDuels || plot == Plot::kSwings ||
                 plot == Plot::kResends
             ? Regime::kChaos
             : Regime::kOneFaultyHelper;
}

Task<> play_plot(Scene& scene, Aim& aim, Plot plot) {
  if (plot == Plot::kIdle) return play_idle(scene);
  if (plot == Plot::kHerd) return play_herd(scene);
  if (plot == Plot::kRestored) return play_restored(scene);
  if (plot == Plot::kFullStore) return play_full_store(scene);
  if (plot == Plot::kSwings) return play_swings(scene, aim);
  if (plot == Plot::kHungDomain) return play_hung_domain(scene);
  if (plot == Plot::kLostStripe) return play_lost_stripe(scene, aim);
  if (plot == Plot::kEtcdOutage) return play_etcd_outage(scene);
  if (plot == Plot::kBlackout) return play_blackout(scene);
  if (plot == Plot::kRefill) return play_refill(scene);
  if (plot == Plot::kRestores) return play_restores(scene);
  if (plot == Plot::kBurst) return play_burst(scene);
  if (plot == Plot::kMoved) return play_moved(scene);
  if (const ComparedPlot compared = compared_plot(plot)) return compared(scene, true);
  if (plot == Plot::kWide || plot == Plot::kWidePrivate) return play_wide(scene, plot == Plot::kWidePrivate);
  if (plot == Plot::kJam || plot == Plot::kDenseJam) return play_jam(scene, plot == Plot::kDenseJam);
  if (plot == Plot::kSlowDomain) return play_slow_domain(scene);
  if (plot == Plot::kNoQuorum) return play_no_quorum(scene);
  if (plot == Plot::kForgotten) return play_forgotten(scene);
  if (plot == Plot::kDuels) return play_duels(scene, aim);
  if (plot == Plot::kDark) return play_dark(scene);
  if (plot == Plot::kIllShards) return play_ill_shards(scene);
  if (plot == Plot::kSlowMount) return play_slow_mount(scene);
  if (plot == Plot::kStarvedRanks) return play_starved_ranks(scene);
  if (plot == Plot::kStarvedPool) return play_starved_pool(scene);
  if (plot == Plot::kLostDomain) return play_lost_domain(scene);
  if (plot == Plot::kResends) return play_resends(scene);
  if (plot == Plot::kMendedDisk) return play_mended_disk(scene);
  return play(scene, aim, plot);
}

}  // namespace

SeedReport run_seed(uint64_t seed, Plot plot, uint32_t failures, bool tracing) {
  if (plot == Plot::kHistories) return run_histories(seed, failures, tracing);
  if (plot == Plot::kTakeOvers) return run_take_overs(seed, failures, tracing);
  if (plot == Plot::kPlain && seed % 4 == 0) plot = Plot::kStriped;
  Scene scene(seed, tracing, regime_of(plot), failures);
  const char* regime = std::array{"one_faulty_helper", "one_faulty_uplink", "chaos", "double_fault"}.at(
      static_cast<size_t>(scene.regime));
  scene.scheduler.count(fmt::format("seeds_of_{}", regime));
  if (const ComparedPlot compared = compared_plot(plot)) measure_usual_stalls(scene, seed, compared);
  Aim aim(scene);
  Scope scope;
  scope.spawn(play_plot(scene, aim, plot));
  scene.scheduler.run();
  scene.scheduler.tracing = false;
  SeedReport report{
      scene.scheduler.breach, {}, scene.scheduler.now(), scene.random.next(), scene.answers.longest_stall()};
  if (report.breach)
    report.breach->message += fmt::format(" ({}, at {:.6f} s)", regime, to_seconds(report.simulated));
  for (Host* host : scene.cluster.running()) scene.cluster.kill(*host, true);  // Gathers their counters.
  report.counters = scene.scheduler.counters;
  return report;
}

}  // namespace tp::sim
