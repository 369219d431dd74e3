#include "lost_holders.hpp"

#include "checks/ending.hpp"

namespace tp::sim {
namespace {

// All in the same way, for as long as the result is kept.
std::list<Undo> strike(Scene& scene, const std::vector<Host*>& hosts) {
  static constexpr std::array kFaults{"killed", "without power", "paused", "cut off"};
  const uint64_t fault = scene.random.below(kFaults.size());
  std::list<Undo> faults;
  for (Host* host : hosts) {
    scene.scheduler.trace("FAULT {}: {}", host->site.name, kFaults.at(fault));
    if (fault < 2) scene.cluster.kill(*host, fault == 0);
    if (fault == 2) faults.push_back(host->process().pause());
    if (fault == 3) faults.push_back(host->site.deaf.impose());
    if (fault == 3) faults.push_back(host->site.mute.impose());
  }
  return faults;
}

constexpr size_t kDomains = 8;
constexpr Duration kBurstAt = 2s;  // After the ranks have begun.

// Each has two helpers behind one link.
std::vector<std::vector<Host*>> add_machines(Scene& scene, size_t count) {
  std::vector<std::vector<Host*>> machines(count);
  for (size_t i = 0; i < 2 * count; ++i) {
    std::vector<Host*>& machine = machines.at(i % count);
    Site& site = machine.emplace_back(&scene.cluster.add(i % count))->site;
    site.sync_time = 10ms;
    site.link_bytes_per_second = 8e6;
    if (machine.size() > 1) site.via = &machine.front()->site;
  }
  return machines;
}

void add_senders(Scene& scene, uint32_t count) {
  constexpr uint32_t kRanksOnAMachine = 128;
  scene.seating = {kRanksOnAMachine, 1};
  std::vector<RankPlan> ranks = plan_load(
      scene.history, {{"peak", "0"}, count * kRanksOnAMachine, 256, 2, kBurstAt, kBurstAt / 2, 0.05});
  for (RankPlan& rank : ranks) rank = {rank.run, Encode::kRank, false, rank.threads};
  scene.add_ranks(std::move(ranks));
}

}  // namespace

Task<> play_peak(Scene& scene, bool with_fault) {
  const Duration struck_at = scene.random.up_to(8s);
  scene.cluster.limits().cache_bytes = HelperConfig().cache_bytes;
  const std::vector<std::vector<Host*>> machines = add_machines(scene, kDomains - (with_fault ? 0 : 1));
  co_await sleep(scene.loop, 500ms);
  add_senders(scene, 12);
  co_await sleep(scene.loop, kBurstAt + struck_at);
  const std::vector<Host*> struck = with_fault ? machines.back() : std::vector<Host*>();
  const std::list<Undo> faults = strike(scene, struck);
  Ending ending(scene);
  co_await ending.every_send_ends(30s);
  scene.scheduler.stop();
}

Task<> play_peak_unkept(Scene& scene, bool with_fault) {
  scene.history.memory_for_stripes = 0;
  return play_peak(scene, with_fault);
}

Task<> play_lost_domain(Scene& scene) {
  const std::vector<std::vector<Host*>> machines = add_machines(scene, kDomains);
  co_await sleep(scene.loop, 500ms);
  add_senders(scene, 4);
  scene.answers.most_stall = 10s;  // The links need 2.4 s without the fault.
  co_await sleep(scene.loop, kBurstAt + scene.random.up_to(2s));
  const std::list<Undo> faults = strike(scene, scene.random.pick(machines));
  Ending ending(scene);
  co_await ending.every_send_ends(30s);
  scene.scheduler.stop();
}

Task<> play_mended_disk(Scene& scene) {
  Random& random = scene.random;
  const size_t helpers = random.from_to(3, 6);
  for (size_t i = 0; i < helpers; ++i) scene.cluster.add(i);
  co_await sleep(scene.loop, 500ms);
  std::vector<Duration> times;
  for (Duration due = 0s; due < 4s; due += 100ms) times.push_back(due);
  // The steps stay incomplete, so that the disks have something to read.
  scene.add_ranks(plan_steps(scene.history, {"steady", "0"}, 32, 16, times));
  co_await sleep(scene.loop, 1s);
  std::vector<Host*> hosts = scene.cluster.running();
  std::ranges::rotate(hosts, hosts.begin() + static_cast<ptrdiff_t>(random.below(helpers)));
  {
    scene.scheduler.trace("FAULT {}: failing_disk", hosts[0]->site.name);
    const Undo failing = hosts[0]->site.failing_disk.impose();
    if (helpers > 4 && random.chance(0.5)) scene.cluster.drain(*hosts[2]);
    co_await sleep(scene.loop, random.around(600ms, 1s));
  }
  co_await sleep(scene.loop, random.around(200ms, 1s));
  const std::list<Undo> faults = strike(scene, {hosts[1]});
  Ending ending(scene);
  co_await ending.every_send_ends(30s);
  scene.scheduler.stop();
}

}  // namespace tp::sim
