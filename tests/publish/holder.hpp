// The parts of a helper that keep records, on the simulation's clock, network and store.
#pragma once

#include "fake/etcd.hpp"
#include "fake/network.hpp"
#include "fake/store_workers.hpp"
#include "hold/depot.hpp"
#include "publish/unobserved.hpp"

namespace tp::testing {

constexpr uint64_t kMiB = uint64_t{1} << 20;

struct Surroundings {
  sim::Scheduler scheduler{1, false};
  sim::Fabric fabric{scheduler};
  sim::Etcd etcd;
  sim::Files files;
  Unobserved unobserved{files};
};

struct Holder {
  Holder(Surroundings& world, uint64_t number, uint64_t disk_bytes = 1024 * kMiB)
      : process(world.scheduler, site),
        network(world.fabric, process),
        kv(world.etcd, process),
        workers(world.files, process),
        disk(world.unobserved),
        node({fmt::format("h{}", number), Incarnation{number + 1}, fmt::format("node:{}", number), ""},
             process, network, kv, workers, workers),
        depot(node, journal, disk_bytes, 80 * kMiB, {{}, [this] { return intake_is_busy; }}) {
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
  Depot depot;
};

}  // namespace tp::testing
