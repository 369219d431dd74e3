#include "hung_domain.hpp"

#include "checks/ending.hpp"

namespace tp::sim {

Task<> play_hung_domain(Scene& scene) {
  constexpr size_t kDomains = 3;
  constexpr size_t kInEach = 8;
  const RunId run{"new", "0"};
  Ending ending(scene);
  scene.answers.most_stall = 30s;
  std::vector<Host*> doomed;
  for (size_t i = 0; i < kDomains * kInEach; ++i) {
    Host& host = scene.cluster.add(i % kDomains);
    if (i % kDomains == 0) doomed.push_back(&host);
  }
  co_await sleep(scene.loop, 500ms);
  std::vector<Undo> hangs;
  hangs.reserve(doomed.size());
  for (Host* host : doomed) hangs.push_back(host->site.stuck_disk.impose());
  const std::vector<Duration> times{0s};
  scene.add_ranks(plan_steps(scene.history, run, 2, 1, times));
  co_await ending.every_send_ends(30s);
  scene.cluster.drain(*scene.cluster.find(scene.history.runs.at(run).entry.ledger.members.front().id));
  co_await ending.drains_finish();
  scene.scheduler.stop();
}

}  // namespace tp::sim
