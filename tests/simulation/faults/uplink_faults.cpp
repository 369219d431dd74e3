#include "faults/uplink_faults.hpp"

#include "faults/helper_faults.hpp"

namespace tp::sim {

Task<> fail_uplink(Scene& scene, Machine& machine, Duration time) {
  enum Kind : uint8_t { kPaused, kKilled, kCannotStart };
  constexpr std::array kNames{"uplink_paused", "uplink_killed", "uplink_cannot_start"};
  const uint64_t kind = scene.random.below(kNames.size());
  scene.scheduler.trace("FAULT {}: {}", machine.site.name, kNames.at(kind));
  scene.scheduler.count(fmt::format("fault_{}", kNames.at(kind)));
  if (kind == kPaused) {
    const Undo paused = machine.uplink()->pause();
    co_await sleep(scene.loop, time);
  } else {
    machine.kill_uplink();
    if (kind == kCannotStart) co_await impose(scene, machine.cannot_start, time);
  }
}

}  // namespace tp::sim
