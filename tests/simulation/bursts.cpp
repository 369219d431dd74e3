#include "bursts.hpp"

#include <ranges>

#include "checks/ending.hpp"
#include "faults/uplink_faults.hpp"

namespace tp::sim {
namespace {

constexpr size_t kRanksOnAMachine = 128;
constexpr Duration kBurstAt = 8s;  // The second step. Some ranks send a first, one by one.
constexpr double kDiskBytesPerSecond = 12e6;

// A job's ranks all share their machines' uplinks, or none does.
void seat_a_job(Scene& scene) { scene.seating = {kRanksOnAMachine, scene.random.chance(0.6) ? 1.0 : 0.0}; }

// Two copies of its burst keep one disk busy for so long.
std::vector<RankPlan> plan_saturation(Scene& scene, const RunId& run, Duration work) {
  uint64_t kilobytes = scene.random.chance(0.5) ? 96 : 160;  // The larger blocks wait for credit.
  if (scene.seating.sharing == 0 && scene.random.chance(0.1)) kilobytes = 4;  // Each is a message of its own.
  const auto bytes = static_cast<double>(kCopies * ((kilobytes << 10U) + kMessageBytes));
  const auto ranks = static_cast<uint32_t>(to_seconds(work) * kDiskBytesPerSecond / bytes);
  return plan_load(scene.history, {run, ranks, kilobytes, 2, kBurstAt, kBurstAt * 3 / 4, 0.2});
}

// Returns 100 ms before the burst.
Task<> warm_up(Scene& scene, size_t helpers, std::vector<RankPlan> ranks, Duration sync_time = 0ms) {
  for (size_t i = 0; i < helpers; ++i) {
    Host& host = scene.cluster.add();
    host.site.sync_time = sync_time;
    host.records.bytes_per_second = kDiskBytesPerSecond;
  }
  co_await sleep(scene.loop, 200ms);
  scene.add_ranks(std::move(ranks));
  co_await sleep(scene.loop, kBurstAt - 100ms);
}

Task<> finish(Scene& scene) {
  Ending ending(scene);
  co_await ending.every_send_ends(60s);
  scene.scheduler.stop();
}

// For an open bug: the fault may add up to a ceiling until the end, so that the other checks are made.
Task<> finish_late(Scene& scene, bool with_fault) {
  if (with_fault) scene.answers.most_stall = 10s;
  Ending ending(scene);
  co_await ending.every_send_ends(60s);
  const Duration added = with_fault ? scene.answers.longest_stall() : 0s;
  scene.scheduler.require(added <= 2s, "fault_adds_under_two_seconds", "it added {} ms", to_ms(added));
  scene.scheduler.stop();
}

void slow_a_link(Scene& scene, Site& site) {
  Random& random = scene.random;
  const uint64_t kind = random.below(3);
  if (kind == 0) site.link_bytes_per_second = 1e6 / to_seconds(random.around(250ms, 4s));
  if (kind == 1) site.link_delay = random.around(30ms, 600ms);
  if (kind == 2) site.link_loss = to_seconds(random.around(10ms, 300ms));
  scene.scheduler.trace("FAULT {}: a link of {:.0f} bytes a second, {} ms of delay and {:.2f} lost",
                        site.name, site.link_bytes_per_second, to_ms(site.link_delay), site.link_loss);
}

void append(std::vector<RankPlan>& ranks, std::vector<RankPlan> more) {
  std::ranges::move(more, std::back_inserter(ranks));
}

}  // namespace

Task<> play_burst(Scene& scene) {
  constexpr Duration kSecondStep = 3s;
  seat_a_job(scene);
  for (int i = 0; i < 8; ++i) scene.cluster.add();
  co_await sleep(scene.loop, 200ms);
  scene.add_ranks(plan_load(scene.history, {{"burst", "0"}, 3000, 4, 2, kSecondStep}));
  scene.add_ranks(plan_load(scene.history, {{"brisk", "0"}, 8, 4, 20, kSecondStep / 10}));
  co_await sleep(scene.loop, kSecondStep - 100ms);
  Site& site = scene.random.pick(scene.cluster.hosts).site;
  site.link_bytes_per_second = 1e6 / to_seconds(scene.random.around(1s, 2700ms));
  scene.scheduler.trace("FAULT {}: a link of {:.0f} bytes a second", site.name, site.link_bytes_per_second);
  Ending ending(scene);
  co_await ending.every_send_ends(60s);
  site.link_bytes_per_second = 0;
  co_await ending.complete_steps_are_published(60s);
  scene.scheduler.stop();
}

Task<> play_wide(Scene& scene, bool private_and_narrow) {
  seat_a_job(scene);
  if (private_and_narrow) scene.seating.sharing = 0;
  for (uint64_t left = scene.random.from_to(100, 200); left > 0; --left) scene.cluster.add();
  co_await sleep(scene.loop, 2s);
  // Each private uplink may have a chunk on the link. If those alone take it seconds, commits drown.
  const bool is_private = scene.seating.sharing == 0;
  if (is_private) scene.random.chance(0.5);  // Keeps each seed's later draws.
  const bool is_narrow = !is_private || private_and_narrow;
  const Duration on_the_wire = is_narrow ? scene.random.around(4s, 16s) : scene.random.around(200ms, 1s);
  std::vector<RankPlan> ranks = plan_one_machine(scene.history);
  scene.seating.ranks_on_a_machine = ranks.size();
  scene.add_machine().site.link_bytes_per_second = kOneMachineBytes / to_seconds(on_the_wire);
  scene.scheduler.trace("The link needs {} ms, for {} uplinks", to_ms(on_the_wire),
                        is_private ? "private" : "shared");
  scene.answers.most_stall = on_the_wire * 3 / 2 + 3s;
  scene.add_ranks(std::move(ranks));
  if (scene.random.chance(0.3)) {
    co_await sleep(scene.loop, scene.random.around(1s, 3s));
    for (Host& host : scene.cluster.hosts | std::views::drop(70)) scene.cluster.drain(host);
  }
  Ending ending(scene);
  co_await ending.every_send_ends(60s);
  co_await ending.drains_finish();
  scene.add_ranks(plan_encoders(scene.history));  // On a machine with a fast link.
  co_await ending.every_send_ends(10s);
  scene.scheduler.stop();
}

Task<> play_jam(Scene& scene, bool is_dense) {
  constexpr Duration kOnTheWire = 16s;
  constexpr Duration kBurstAt = 1s;
  const uint64_t most_doubts = is_dense ? 48 : 12;
  seat_a_job(scene);
  scene.seating.sharing = 0;
  for (int i = 0; i < 100; ++i) scene.cluster.add();
  co_await sleep(scene.loop, 2s);
  std::vector<RankPlan> ranks = plan_one_machine(scene.history);
  if (is_dense) {
    ranks = plan_load(scene.history, {{"dense", "0"}, 1066, 48, 1});  // As many bytes, with both copies.
    for (RankPlan& rank : ranks) rank = {{"dense", "0"}, Encode::kRank, false, rank.threads};
  }
  for (RankPlan& rank : ranks) rank.threads.front().front().due = kBurstAt;
  std::vector<Duration> times;
  for (Duration due = kBurstAt - 100ms; due < kBurstAt + 3s; due += 200ms) times.push_back(due);
  append(ranks, plan_steps(scene.history, {"early", "0"}, 32, 32, times));
  scene.seating.ranks_on_a_machine = ranks.size();
  scene.add_machine().site.link_bytes_per_second = kOneMachineBytes / to_seconds(kOnTheWire);
  scene.answers.most_stall = (is_dense ? 2 * kOnTheWire : kOnTheWire * 3 / 2) + 3s;
  scene.answers.allows_doubt = true;  // Until the end, so that the other checks are made.
  scene.add_ranks(std::move(ranks));
  co_await sleep(scene.loop, kBurstAt + 1s);
  for (Host& host : scene.cluster.hosts | std::views::drop(8)) scene.cluster.drain(host);
  Ending ending(scene);
  co_await ending.every_send_ends(60s);
  co_await ending.drains_finish();
  const uint64_t doubts = scene.scheduler.counters["answer_in_doubt"];
  scene.scheduler.require(doubts <= most_doubts, "doubts_stay_few", "{} sends ended in doubt", doubts);
  scene.scheduler.require(doubts == 0, "one_fault_leaves_no_doubt", "{} sends ended in doubt", doubts);
  scene.scheduler.stop();
}

Task<> play_long_queue(Scene& scene, bool with_fault) {
  constexpr size_t kHelpers = 7;
  seat_a_job(scene);
  std::vector<RankPlan> ranks;
  for (const char* name : {"0", "1"}) append(ranks, plan_saturation(scene, {"long", name}, kHelpers * 2s));
  co_await warm_up(scene, kHelpers + (with_fault ? 1 : 0), std::move(ranks), 60ms);
  if (with_fault) slow_a_link(scene, scene.random.pick(scene.cluster.hosts).site);
  co_await finish(scene);
}

Task<> play_long_tail(Scene& scene, bool with_fault) {
  constexpr size_t kHelpers = 3;
  scene.seating = {kRanksOnAMachine, 0};
  std::vector<RankPlan> ranks =
      plan_load(scene.history, {{"tail", "0"}, 732, 64, 2, kBurstAt, kBurstAt * 3 / 4, 0.2});
  for (RankPlan& rank : ranks) rank = {rank.run, Encode::kHelper, true, rank.threads};
  co_await warm_up(scene, kHelpers + (with_fault ? 1 : 0), std::move(ranks), 60ms);
  if (with_fault) scene.random.pick(scene.cluster.hosts).site.link_delay = 200ms;
  co_await finish_late(scene, with_fault);
}

Task<> play_full_link(Scene& scene, bool with_fault) {
  constexpr uint32_t kRanks = 64;
  scene.seating = {kRanks, 0, 50e6};
  std::vector<RankPlan> ranks = plan_load(scene.history, {{"full", "0"}, kRanks, 768, 1});
  for (RankPlan& rank : ranks) rank = {rank.run, Encode::kRank, false, rank.threads};
  for (int i = 0; i < (with_fault ? 4 : 3); ++i) scene.cluster.add(i);
  co_await sleep(scene.loop, 500ms);
  if (with_fault) scene.cluster.hosts.back().site.link_bytes_per_second = 1.1e6;
  scene.add_ranks(std::move(ranks));
  co_await finish_late(scene, with_fault);
}

Task<> play_shrink(Scene& scene, bool with_fault) {
  constexpr size_t kHelpers = 20;
  seat_a_job(scene);
  const size_t leaving = kHelpers - scene.random.from_to(3, 6);
  const Duration drain_at = scene.random.up_to(600ms);
  std::vector<RankPlan> ranks = plan_saturation(scene, {"brief", "0"}, kHelpers * 700ms);
  co_await warm_up(scene, kHelpers + (with_fault ? 1 : 0), std::move(ranks));

  Scope faults;
  Site& site = scene.cluster.hosts.back().site;
  const auto cut_off = [](Scene& scene, Site& site) -> Task<> {
    co_await sleep(scene.loop, scene.random.up_to(800ms));
    scene.scheduler.trace("FAULT {}: cut", site.name);
    const Undo deaf = site.deaf.impose();
    const Undo mute = site.mute.impose();
    const Undo no_etcd = scene.random.chance(0.5) ? site.no_etcd.impose() : Undo([] {});
    co_await sleep(scene.loop, 1h);
  };
  if (with_fault) faults.spawn(cut_off(scene, site));
  co_await sleep(scene.loop, drain_at);
  for (Host& host : scene.cluster.hosts | std::views::take(leaving)) scene.cluster.drain(host);
  co_await finish(scene);
}

Task<> play_hog(Scene& scene, bool with_fault) {
  constexpr size_t kHelpers = 4;
  seat_a_job(scene);
  const bool share_a_machine = scene.random.chance(0.3);
  std::vector<RankPlan> hog = plan_saturation(scene, {"hog", "0"}, kHelpers * 4s);
  std::vector<std::vector<RankPlan>> small;
  for (const uint64_t kilobytes : {4, 32, 256})
    small.push_back(plan_load(scene.history, {{"small", std::to_string(kilobytes)}, 2, kilobytes, 5, 1s}));
  co_await warm_up(scene, kHelpers + (with_fault ? 1 : 0), std::move(hog));
  for (std::vector<RankPlan>& ranks : small) {
    if (!share_a_machine) scene.add_machine();
    scene.add_ranks(std::move(ranks));
  }
  co_await sleep(scene.loop, scene.random.up_to(1s));
  Host& host = scene.random.pick(scene.cluster.hosts);
  const bool has_slow_disk = with_fault && scene.random.chance(0.3);
  const Undo slow_disk = has_slow_disk ? host.site.slow_disk.impose() : Undo([] {});
  if (has_slow_disk) scene.scheduler.trace("FAULT {}: slow_disk", host.site.name);
  if (with_fault && !has_slow_disk) slow_a_link(scene, host.site);
  co_await finish(scene);
}

Task<> play_lost_uplink(Scene& scene, bool with_fault) {
  constexpr size_t kHelpers = 6;
  scene.seating = {kRanksOnAMachine, 1};
  std::vector<RankPlan> ranks = plan_saturation(scene, {"long", "0"}, kHelpers * 2500ms);
  co_await warm_up(scene, kHelpers, std::move(ranks));
  co_await sleep(scene.loop, scene.random.up_to(1500ms));
  Scope faults;
  if (with_fault) faults.spawn(fail_uplink(scene, scene.random.pick(scene.machines), 1h));
  co_await finish(scene);
}

}  // namespace tp::sim
