#include "starved.hpp"

#include "checks/ending.hpp"

namespace tp::sim {
namespace {

constexpr Duration kSlowTurn = 2ms;

// Returns just before the burst. Every rank has sent a first step by then.
Task<> open_with_cpu(Scene& scene, size_t helpers, uint32_t ranks) {
  constexpr Duration kSecondStep = 3s;
  for (size_t i = 0; i < helpers; ++i) scene.cluster.add();
  co_await sleep(scene.loop, 500ms);
  std::vector<RankPlan> plans = plan_load(scene.history, {{"crowd", "0"}, ranks, 4, 2, kSecondStep});
  for (RankPlan& plan : plans) plan = {plan.run, Encode::kRank, false, plan.threads};
  scene.add_ranks(std::move(plans));
  co_await sleep(scene.loop, kSecondStep - 10ms);
  scene.answers.most_stall = 1min;
}

}  // namespace

Task<> play_starved_ranks(Scene& scene) {
  constexpr uint32_t kRanks = 200;
  constexpr Duration kMostLateness = 11 * kRanks * kSlowTurn;  // An answer takes ten of its rank's turns.
  scene.seating = {kRanks, 1};
  co_await open_with_cpu(scene, 8, kRanks);
  scene.answers.allows_lateness = true;  // Until the end, so that the other checks are made.
  Site& machine = scene.machines.front().site;
  machine.turn_time = kSlowTurn;
  co_await sleep(scene.loop, 8s);
  machine.turn_time = 0s;
  Ending ending(scene);
  co_await ending.every_send_ends(10s);
  const Duration slowest = scene.answers.slowest_answer;
  scene.scheduler.require(slowest <= kMostLateness, "lateness_stays_bounded", "one took {} ms",
                          to_ms(slowest));
  scene.scheduler.require(slowest <= 2s, "send_is_answered_in_two_seconds", "one took {} ms", to_ms(slowest));
  scene.scheduler.stop();
}

// Every block must be saved while the pool is starved, and no answer be late. A few doubts are a known issue.
Task<> play_starved_pool(Scene& scene) {
  constexpr uint32_t kRanks = 500;
  scene.seating = {128, 0};
  co_await open_with_cpu(scene, 4, kRanks);
  scene.answers.allows_doubt = true;  // Until the end, where they are counted.
  const uint64_t before = scene.scheduler.counters["answer_saved"];
  for (Host& host : scene.cluster.hosts) host.site.turn_time = kSlowTurn;
  co_await sleep(scene.loop, 20s);
  const uint64_t saved = scene.scheduler.counters["answer_saved"] - before;
  for (Host& host : scene.cluster.hosts) host.site.turn_time = 0s;
  Ending ending(scene);
  co_await ending.every_send_ends(30s);
  scene.scheduler.require(saved == kRanks, "starved_pool_gets_on", "it saved {} blocks of {}", saved, kRanks);
  const uint64_t doubts = scene.scheduler.counters["answer_in_doubt"];
  scene.scheduler.require(doubts <= kRanks / 50, "doubts_stay_few", "{} sends ended in doubt", doubts);
  scene.scheduler.stop();
}

}  // namespace tp::sim
