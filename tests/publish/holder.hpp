// The parts of a helper that keep records, on the simulation's clock, network and store.
#pragma once

#include "helper/stage/intake.hpp"
#include "publish/fake_node.hpp"

namespace tp::testing {

constexpr uint64_t kMiB = uint64_t{1} << 20;

struct Holder : FakeNode {
  Holder(Surroundings& world, uint64_t number, uint64_t disk_bytes = 1024 * kMiB,
         const std::string& domain = "")
      : FakeNode(world, number, domain),
        depot(node, journal, disk_bytes, 80 * kMiB,
              {std::bind_front(&Copier::copy_elsewhere, &copier),
               [this] { return intake_is_busy ? load : IntakeLoad::kIdle; }}) {}

  bool intake_is_busy = false;
  IntakeLoad load = IntakeLoad::kPressed;  // While it is.
  Copier copier{node};
  Depot depot;
  Signer signer{{}};
  Intake intake{node, depot, copier, signer, [](const RunId& /*run*/) {}};
};

}  // namespace tp::testing
