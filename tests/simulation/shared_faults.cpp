#include "shared_faults.hpp"

#include <ranges>

#include "checks/ending.hpp"

namespace tp::sim {
namespace {

constexpr uint32_t kCrowd = 8000;

std::vector<Duration> every(Duration period, int64_t steps) {
  std::vector<Duration> times;
  for (int64_t step = 0; step < steps; ++step) times.push_back(period * step);
  return times;
}

void copies_are_in_two_domains(Scene& scene) {
  for (const Version& version : scene.history.versions) {
    if (!version.saved || !version.packs.empty()) continue;
    std::set<std::string> domains;
    for (const Host& host : scene.cluster.hosts) {
      if (host.records.answers_for(version.label)) domains.insert(host.config.domain);
    }
    scene.scheduler.require(domains.size() == 2, "copies_are_in_two_domains", "{} is in one",
                            to_text(version.block));
  }
}

// Some ranks have sent a step, and the others have only read the pool file.
Task<> play_dark_move(Scene& scene) {
  constexpr Duration kSecondStep = 10s;
  const RunId early{"early", "0"};
  const RunId late{"late", "0"};
  for (int i = 0; i < 24; ++i) scene.cluster.add();
  co_await sleep(scene.loop, 500ms);
  const std::vector<Duration> twice = every(kSecondStep, 2);
  const std::vector<Duration> once(1, kSecondStep);
  scene.add_ranks(plan_steps(scene.history, early, kCrowd, 20, twice));
  scene.add_ranks(plan_steps(scene.history, late, kCrowd, 20, once));
  co_await sleep(scene.loop, 2s);

  const std::vector<Host*> old = scene.cluster.running();
  for (size_t i = 0; i < old.size(); ++i) scene.cluster.add();
  co_await sleep(scene.loop, 500ms);
  for (Host* host : old) scene.cluster.drain(*host);
  Ending ending(scene);
  co_await ending.drains_finish();
  for (Host* host : old) host->site.powered = false;
  co_await ending.every_send_ends(60s);
  scene.scheduler.stop();
}

// The pool shrinks to an eighth, before or during a burst. An uplink may be killed as a commit passes it.
Task<> play_dark_shrink(Scene& scene) {
  constexpr Duration kSecondStep = 6s;
  Random& random = scene.random;
  const size_t staying = random.from_to(4, 12);
  for (size_t i = 0; i < 8 * staying; ++i) scene.cluster.add();
  co_await sleep(scene.loop, 1s);
  scene.seating = {4, random.chance(0.7) ? 1.0 : 0.0};
  const std::vector<Duration> twice = every(kSecondStep, 2);
  for (const char* name : {"0", "1", "2"})
    scene.add_ranks(plan_steps(scene.history, {"dark", name}, random.chance(0.5) ? kCrowd : 8, 8, twice));
  co_await sleep(scene.loop, kSecondStep + 100ms - random.around(50ms, 5s));

  if (random.chance(0.5)) {
    const auto kill_once = [&scene, has_killed = false](const Site& from, const Frame& frame) mutable {
      if (frame.type != Commit::kType || from.via == nullptr || std::exchange(has_killed, true)) return;
      Machine& machine = *std::ranges::find(scene.machines, from.via->name,
                                            [](const Machine& one) { return one.site.name; });
      scene.scheduler.after(scene.random.up_to(3ms), [&machine] { machine.kill_uplink(); });
    };
    scene.world.fabric.on_local.emplace_back(kill_once);
  }
  std::vector<Host*> leavers;
  for (Host& host : scene.cluster.hosts | std::views::drop(staying)) leavers.push_back(&host);
  for (Host* host : leavers) scene.cluster.drain(*host);
  while (!leavers.empty()) {
    co_await sleep(scene.loop, 10ms);
    for (Host* host : leavers) host->site.powered = host->running();
    std::erase_if(leavers, [](const Host* host) { return !host->running(); });
  }
  Ending ending(scene);
  co_await ending.every_send_ends(60s);
  scene.scheduler.stop();
}

}  // namespace

// No step is ever complete, so the records stay where they were put.
Task<> play_slow_domain(Scene& scene) {
  for (size_t i = 0; i < 6; ++i) scene.cluster.add(i % 2).site.sync_time = i % 2 == 0 ? 0ms : 40ms;
  co_await sleep(scene.loop, 500ms);
  const RunId run{"steady", "0"};
  scene.add_ranks(plan_steps(scene.history, run, 24, 12, every(150ms, 20)));
  Ending ending(scene);
  co_await ending.every_send_ends(60s);
  copies_are_in_two_domains(scene);
  scene.scheduler.stop();
}

Task<> play_no_quorum(Scene& scene) {
  const RunId stuck{"stuck", "0"};
  const RunId other{"other", "0"};
  for (size_t i = 0; i < 12; ++i) scene.cluster.add(i);
  co_await sleep(scene.loop, 500ms);
  scene.add_ranks(plan_steps(scene.history, stuck, kCrowd, 40, every(2s, 2)));
  co_await sleep(scene.loop, 1500ms);

  std::list<Undo> pauses;
  for (const Identity& member : scene.history.runs.at(stuck).entry.ledger.members | std::views::take(2))
    pauses.push_back(scene.cluster.find(member.id)->process().pause());
  scene.answers.excused_run = stuck;
  co_await sleep(scene.loop, 1s);
  scene.add_ranks(plan_steps(scene.history, other, 12, 12, every(12s, 3)));
  co_await sleep(scene.loop, 30s);
  pauses.clear();
  Ending ending(scene);
  co_await ending.every_send_ends(120s);
  scene.scheduler.stop();
}

Task<> play_dark(Scene& scene) {
  return scene.random.chance(0.3) ? play_dark_move(scene) : play_dark_shrink(scene);
}

}  // namespace tp::sim
