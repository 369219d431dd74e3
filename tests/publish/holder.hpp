// The parts of a helper that keep records, on the simulation's clock, network and store.
#pragma once

#include "fake/etcd.hpp"
#include "fake/network.hpp"
#include "fake/store_workers.hpp"
#include "publish/unobserved.hpp"
#include "stage/intake.hpp"

namespace tp::testing {

constexpr uint64_t kMiB = uint64_t{1} << 20;

struct Surroundings {
  uint64_t seed = 1;
  sim::Scheduler scheduler{seed, false};
  sim::Fabric fabric{scheduler};
  sim::Etcd etcd;
  sim::Files files;
  Unobserved unobserved{files};
};

struct Holder {
  Holder(Surroundings& world, uint64_t number, uint64_t disk_bytes = 1024 * kMiB,
         const std::string& domain = "")
      : process(world.scheduler, site),
        network(world.fabric, process),
        kv(world.etcd, process),
        workers(world.files, process),
        disk(world.unobserved),
        node({fmt::format("h{}", number), Incarnation{number + 1}, fmt::format("node:{}", number), domain},
             process, network, kv, workers, workers),
        depot(node, journal, disk_bytes, 80 * kMiB,
              {std::bind_front(&Copier::copy_elsewhere, &copier), [this] { return intake_is_busy; }}) {
    world.fabric.listen(node.self.address, network);
  }

  sim::Site site;
  sim::Process process;
  sim::Endpoint network;
  sim::EtcdClient kv;
  sim::StoreWorkers workers;
  sim::Disk disk;
  sim::FakeJournal journal{disk, process};
  Node node;
  bool intake_is_busy = false;
  Copier copier{node};
  Depot depot;
  Seals seals{{}};
  Intake intake{node, depot, copier, seals, [](const RunId& /*run*/) {}};
};

}  // namespace tp::testing
