// What keeps a helper's parts from a store that may not be the pool's, and from outdated folders of its runs.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "common/env/workers.hpp"
#include "common/store/forwarding_store.hpp"
#include "helper/node/directory.hpp"

namespace tp {

// While it is shut, the store seems to be down.
class StoreGate final : public ForwardingStore {
 public:
  explicit StoreGate(Store& store) : store_(store) {}

  void set_open(bool open) { open_ = open; }
  // Why the store cannot be proved, if that is known.
  void set_trouble(std::string trouble);
  [[nodiscard]] Store& behind() const { return store_; }
  // Spares check_copy() a look at the chain, for each write, while the pool has the run. Null once it has
  // not.
  void follow(const RunId& run, RunRef entry);
  Result<> check_copy(const RunId& run) override;

 private:
  [[nodiscard]] Result<Store*> target() const override;

  Store& store_;
  std::atomic<bool> open_ = false;
  mutable std::mutex mutex_;
  std::string trouble_;
  std::map<RunId, RunRef> runs_;
};

// Keeps all work back until release(), so that a helper which starts well never finds the gate shut.
class HeldWorkers final : public Workers {
 public:
  HeldWorkers(Workers& workers, Store& store)
      : workers_(workers), gate_(std::make_shared<StoreGate>(store)) {}

  void run(Lane lane, std::function<void()> work, std::function<void()> done) override;
  void release();
  [[nodiscard]] Workers& unheld() const { return workers_; }
  [[nodiscard]] StoreGate& gate() const { return *gate_; }

 private:
  struct Job {
    Lane lane;
    std::function<void()> work;
    std::function<void()> done;
  };

  Workers& workers_;
  std::shared_ptr<StoreGate> gate_;  // Work may outlast the helper.
  bool released_ = false;
  std::vector<Job> held_;
};

}  // namespace tp
