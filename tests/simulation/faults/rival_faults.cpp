#include "faults/rival_faults.hpp"

namespace tp::sim {
namespace {

Task<> flap_links(Scene& scene) {
  const uint64_t one_in = scene.random.from_to(3, 8);
  const Duration beat = scene.random.around(10ms, 1s);
  for (;;) {
    const Undo cut =
        scene.world.fabric.cut([one_in, seed = scene.random.next()](const Site& from, const Site& to) {
          return &from != &to && checksum(bytes_of(from.name + to.name), seed) % one_in == 0;
        });
    co_await sleep(scene.loop, jittered(scene.loop, beat));
  }
}

Task<> strike_handovers(Scene& scene, Aim& aim, HelperFaults& helper) {
  static constexpr std::array kMoments{Seal::kType, Install::kType, Nominate::kType, Nominate::kType};
  Random& random = scene.random;
  Scope faults;
  for (;;) {
    Host* host = co_await aim.at_receiver(random.pick(kMoments), 500ms);
    const Duration time = random.around(1ms, 1s);
    if (host == nullptr) continue;
    if (random.chance(0.3)) {
      faults.spawn(helper.return_with_old_disk(*host, random.around(1ms, 500ms), time));
    } else if (random.chance(0.6)) {
      faults.spawn(helper.crash(*host, time));
    } else {
      faults.spawn(impose(scene, random.chance(0.5) ? host->site.mute : host->site.slow_disk, time));
    }
  }
}

}  // namespace

Task<> breed_rivals(Scene& scene, Aim& aim, HelperFaults& helper, Duration span) {
  Scope faults;
  faults.spawn(strike_handovers(scene, aim, helper));
  if (scene.random.chance(0.8)) faults.spawn(flap_links(scene));
  if (scene.random.chance(0.3)) faults.spawn(impose(scene, scene.world.files.down, scene.random.up_to(span)));
  if (scene.random.chance(0.5)) faults.spawn(impose(scene, scene.world.etcd.shaky, span));
  const Undo storm =
      scene.world.fabric.raise({0, 0.1, 0.3 * scene.random.fraction(), 0, scene.random.around(20ms, 3s)});
  co_await sleep(scene.loop, span);
}

}  // namespace tp::sim
