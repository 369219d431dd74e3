// The parts of a helper that keep records, on the simulation's clock, network and store.
#pragma once

#include "helper/stage/intake.hpp"
#include "publish/fake_node.hpp"

namespace tp::testing {

constexpr uint64_t kMiB = uint64_t{1} << 20;

struct NoWaker : RunWaker {
  void wake(const RunId& /*run*/) override {}
  [[nodiscard]] Error refusal(const RunId& /*run*/, const Error& unknown) const override { return unknown; }
};

struct Holder : FakeNode {
  Holder(Surroundings& world, uint64_t number, uint64_t disk_bytes = 1024 * kMiB,
         const std::string& domain = "", const Holder* earlier_life = nullptr)
      : FakeNode(world, number, domain, earlier_life),
        depot(node, journal, users, disk_bytes, 80 * kMiB,
              {std::bind_front(&Copier::copy_elsewhere, &copier), [this] {
                 return IntakeState{intake_is_busy ? load : IntakeLoad::kIdle, received_bytes()};
               }}) {}

  std::function<uint64_t()> received_bytes = [] { return 0; };
  bool intake_is_busy = false;
  IntakeLoad load = IntakeLoad::kPressed;  // While it is.
  Allowances allowances;
  UserMeter users{node.loop, allowances, [] {}};
  NoWaker runs;
  TrafficLog traffic;
  Copier copier{node};
  Depot depot;
  Signer signer{{}};
  Intake intake{node, depot, copier, users, signer, runs, traffic};
};

}  // namespace tp::testing
