// What can go wrong with one helper. Destroying a task ends its fault, but leaves a dead helper dead.
#pragma once

#include "faults/aim.hpp"

namespace tp::sim {

// Imposes a condition for a time.
Task<> impose(Scene& scene, Condition& condition, Duration time);

class HelperFaults {
 public:
  HelperFaults(Scene& scene, Aim& aim) : scene_(scene), aim_(aim), random_(scene.random) {}

  Task<> any(Host& host);
  Task<> crash(Host& host, Duration time);
  Task<> cut_off(Host& host, Duration time);
  Task<> pause(Host& host, Duration time);
  // A client keeps offering large pieces, and sends none.
  Task<> claim_credit(Host& host, Duration time);
  // These two do nothing if other helpers' disks have had all the turns.
  Task<> return_with_old_disk(Host& host, Duration age, Duration time);
  Task<> lose_for_good(Host& host);

  [[nodiscard]] Duration duration() { return random_.around(30ms, random_.chance(0.8) ? 8s : 60s); }

 private:
  Task<> stutter(Host& host, Duration time);
  Task<> cut_some_links(Host& host, Duration time);
  Task<> trouble(Host& host, Duration time);
  Task<> corrupt_disk(Host& host, Duration time);
  Task<> forget_by_mistake(Host& host, Duration time);
  Task<> restart(Host& host, Duration time);
  bool may_lose_data(Host& host);
  void note(const Host& host, const std::string& fault);

  Scene& scene_;
  Aim& aim_;
  Random& random_;
  std::set<std::string> lose_data_;  // By their fates.
};

}  // namespace tp::sim
