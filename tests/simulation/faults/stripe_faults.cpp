#include "faults/stripe_faults.hpp"

namespace tp::sim {

std::vector<Host*> holders_of_a_stripe(Scene& scene) {
  const std::vector<Host*> running = scene.cluster.running();
  std::vector<Label> stripes;
  for (const Host* host : running)
    std::ranges::copy_if(host->records.held(), std::back_inserter(stripes), StripeFacts::is_stripe);
  if (stripes.empty()) return {};
  const Label stripe = scene.random.pick(stripes);
  std::vector<Label> labels = scene.data.stripes().members(stripe);
  labels.push_back(stripe);
  std::vector<Host*> holders;
  std::ranges::copy_if(running, std::back_inserter(holders), [&](const Host* host) {
    return std::ranges::any_of(labels, [&](Label label) { return host->records.answers_for(label); });
  });
  return holders;
}

Task<> break_stripe(Scene& scene, HelperFaults& faults) {
  Random& random = scene.random;
  std::vector<Host*> holders;
  while ((holders = holders_of_a_stripe(scene)).empty())
    co_await sleep(scene.loop, random.around(5ms, 200ms));
  scene.scheduler.trace("FAULT broken_stripe");
  scene.scheduler.count("fault_broken_stripe");
  std::list<Undo> outage;
  if (random.chance(0.5)) {
    for (Host& host : scene.cluster.hosts) outage.push_back(host.site.no_store.impose());
  }
  Scope strikes;
  std::vector<Host*> losers;
  while (losers.size() < scene.failures) losers.push_back(random.pick(holders));
  for (Host* host : holders) {
    if (std::ranges::count(losers, host) > 0) {
      strikes.spawn(random.chance(0.5) ? faults.lose_for_good(*host)
                                       : faults.return_with_old_disk(*host, 1ms, faults.duration()));
    } else if (random.chance(0.25)) {
      strikes.spawn(random.chance(0.5) ? faults.cut_off(*host, faults.duration())
                                       : faults.crash(*host, faults.duration()));
    } else if (random.chance(0.25) &&
               scene.cluster.in_state(Host::State::kServing).size() > scene.failures + 1) {
      scene.cluster.drain(*host);
    }
    co_await sleep(scene.loop, random.around(100us, 300ms));
  }
  co_await sleep(scene.loop, faults.duration());
  outage.clear();
  while (strikes.running() > 0) co_await sleep(scene.loop, 1s);
}

}  // namespace tp::sim
