#include "faults/setting_changes.hpp"

namespace tp::sim {
namespace {

bool claims_to_bear_all(const Scene& scene) {
  const auto says_so = [&](const Host& host) {
    return host.state == Host::State::kDrained ||
           (host.running() && host.lives.back().helper->report().gauges.at("records_bear") == scene.failures);
  };
  const auto has_moved = [&](const auto& run) { return run.second.entry.ledger.failures == scene.failures; };
  return std::ranges::all_of(scene.cluster.hosts, says_so) &&
         std::ranges::all_of(scene.history.runs, has_moved);
}

}  // namespace

Task<> change_setting(Scene& scene) {
  FailureSetting& setting = scene.cluster.limits().failures;
  scene.history.failures = setting.failures = 1;
  do {
    co_await sleep(scene.loop, scene.random.around(200ms, 3s));
    setting = {setting.changes + 1, setting.failures == 1 ? scene.failures : 1};
    scene.scheduler.trace("THE POOL IS SET TO BEAR {}", setting.failures);
    scene.world.etcd.apply({.puts = replace(FailuresEntry{setting}).puts});
  } while (setting.failures == 1 || scene.random.chance(0.3));
  while (!claims_to_bear_all(scene)) co_await sleep(scene.loop, scene.random.around(5ms, 1s));
  scene.scheduler.trace("THE POOL CLAIMS TO BEAR {}", setting.failures);
  scene.scheduler.count("setting_took_effect");
  scene.history.failures = scene.failures;
  for (Version& version : scene.history.versions)
    version.predates_the_setting = !version.packs.empty() || scene.history.is_published(version.block);
  scene.data.saved_blocks_are_durable();
}

}  // namespace tp::sim
