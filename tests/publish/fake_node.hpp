// A helper's node and journal, on the simulation's clock, network and store.
#pragma once

#include "fake/etcd.hpp"
#include "fake/network.hpp"
#include "fake/store_workers.hpp"
#include "helper/node/node.hpp"
#include "publish/unobserved.hpp"

namespace tp::testing {

struct Surroundings {
  uint64_t seed = 1;
  sim::Scheduler scheduler{seed, false};
  sim::Fabric fabric{scheduler};
  sim::Etcd etcd;
  sim::Files files;
  Unobserved unobserved{files};
};

struct FakeNode {
  FakeNode(Surroundings& world, uint64_t number, const std::string& domain = "",
           const FakeNode* earlier_life = nullptr)
      : process(world.scheduler, site),
        network(world.fabric, process),
        kv(world.etcd, process),
        workers(world.files, process),
        disk(earlier_life != nullptr ? earlier_life->disk : sim::Disk(world.unobserved)),
        node({earlier_life != nullptr ? earlier_life->node.self.id : fmt::format("h{}", number),
              Incarnation{number + 1}, fmt::format("node:{}", number), domain},
             process, network, kv, workers, workers) {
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
};

}  // namespace tp::testing
