// The pool: real helpers on fake machines, and what an operator or a scheduler can do to them.
#pragma once

#include "fake/disk.hpp"
#include "fake/etcd.hpp"
#include "fake/network.hpp"
#include "fake/store_workers.hpp"
#include "helper/core/helper.hpp"

namespace tp::sim {

// What every process shares.
struct World {
  World(uint64_t seed, bool tracing) : scheduler(seed, tracing) {}
  Scheduler scheduler;
  Random& random = scheduler.random;
  Fabric fabric{scheduler};
  Etcd etcd;
  Files files;
};

struct Host {
  enum class State : uint8_t { kDown, kServing, kDraining, kDrained, kForgotten };
  struct Life {
    Life(World& world, Host& host);
    Process process;
    Endpoint network;
    EtcdClient kv;
    StoreWorkers workers;
    FakeJournal records;
    FakeJournal votes;
    std::unique_ptr<Helper> helper;  // Null once it has ended.
  };

  [[nodiscard]] bool running() const { return state == State::kServing || state == State::kDraining; }
  [[nodiscard]] Process& process() { return lives.back().process; }

  Site site;  // Named by the helper's id.
  HelperConfig config;
  Disk records;
  Disk votes;
  State state = State::kDown;
  Duration ended{0};                  // Its last life.
  bool drained_without_etcd = false;  // So it could not remove its entry.
  std::list<Life> lives;
};

class Cluster {
 public:
  struct Shape {
    size_t domains = 1;
    HelperConfig limits;
  };

  Cluster(World& world, Shape shape, DiskObserver& records, DiskObserver& votes);
  ~Cluster();

  // Starts a helper with a new id, perhaps at the address of one that has drained.
  Host& add(std::optional<size_t> domain = std::nullopt);
  // Does nothing unless the helper is down or has drained.
  void start(Host& host, const Address& at = {});
  // These two do nothing unless it runs. Without power, its peers see no connection close.
  void kill(Host& host, bool keeps_power);
  void drain(Host& host);

  [[nodiscard]] std::vector<Host*> in_state(Host::State state);
  [[nodiscard]] std::vector<Host*> running();
  [[nodiscard]] Host* find(const std::string& id);
  // As a pool file lists them: with the dead, and with those that drained a moment ago.
  [[nodiscard]] std::vector<Address> seeds() const;

  // For the helpers that are added from now on.
  [[nodiscard]] HelperConfig& limits() { return shape_.limits; }

  std::list<Host> hosts;
  std::function<void(const Host&)> on_drained;

 private:
  void end(Host& host, Host::State state);
  Address free_address();

  World& world_;
  Shape shape_;
  DiskObserver& records_;
  DiskObserver& votes_;
};

}  // namespace tp::sim
