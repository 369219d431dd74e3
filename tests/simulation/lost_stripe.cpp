#include "lost_stripe.hpp"

#include "checks/ending.hpp"
#include "faults/helper_faults.hpp"
#include "faults/stripe_faults.hpp"

namespace tp::sim {

Task<> play_lost_stripe(Scene& scene, Aim& aim) {
  constexpr uint32_t kRanks = 32;
  Random& random = scene.random;
  Ending ending(scene);
  HelperFaults faults(scene, aim);
  scene.history.least_striped_bytes = 0;
  scene.seating = {.ranks_on_a_machine = kRanks, .sharing = 1};
  for (size_t domain = random.from_to(6, 10); domain > 0; --domain) scene.cluster.add(domain);
  co_await sleep(scene.loop, 500ms);

  const Load load{.run = {"jet", "0"}, .ranks = kRanks, .steps = 1, .first_step_takes = 100us};
  std::vector<RankPlan> ranks = plan_load(scene.history, load);
  for (RankPlan& rank : ranks) rank.encode = Encode::kRank;
  RankPlan straggler = std::move(ranks.back());
  ranks.pop_back();
  scene.add_ranks(std::move(ranks));
  co_await ending.every_send_ends(30s);

  Scope strikes;
  if (const std::vector<Host*> holders = holders_of_a_stripe(scene); holders.size() >= 2) {
    const Duration sibling_away = random.chance(0.5) ? random.around(8s, 20s) : 0s;
    if (sibling_away > 0s) strikes.spawn(faults.crash(*holders[1], sibling_away));
    const std::array losers{holders.front(), holders.back()};
    for (Host* loser : std::span(losers).first(scene.failures)) {
      scene.cluster.kill(*loser, random.chance(0.5));
      loser->records.replace_with({});
      loser->votes.replace_with({});
      scene.cluster.start(*loser);
    }
    co_await sleep(scene.loop, random.up_to(sibling_away + 10ms));
  }
  scene.add_rank(std::move(straggler));
  co_await ending.every_send_ends(120s);
  co_await ending.complete_steps_are_published(60s);
  co_await ending.garbage_goes();
  scene.data.results_have_the_values_sent();
  scene.scheduler.stop();
}

}  // namespace tp::sim
