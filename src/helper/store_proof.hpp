// Shows that a starting helper has the store of the pool's other helpers, and not another one or a copy. The
// first helper of a pool that has none leaves a new file in its store, and names it in etcd as it joins.
// Every later one must find that file. Until then, nothing else of the helper touches the store.
#pragma once

#include "node/node.hpp"

namespace tp {

// Keeps all work back until release().
class HeldWorkers final : public Workers {
 public:
  explicit HeldWorkers(Workers& workers) : workers_(workers) {}

  void run(Lane lane, std::function<void()> work, std::function<void()> done) override;
  void release();
  [[nodiscard]] Workers& unheld() const { return workers_; }

 private:
  struct Job {
    Lane lane;
    std::function<void()> work;
    std::function<void()> done;
  };

  Workers& workers_;
  bool released_ = false;
  std::vector<Job> held_;
};

class StoreProof {
 public:
  StoreProof(Node& node, HeldWorkers& workers, Store& store);

  // What to add to the transaction by which the helper joins. Nothing if it must not join now.
  Task<std::optional<KvTransaction>> terms_of_joining();
  // Set once it is certain that this helper has another store.
  [[nodiscard]] const std::optional<Error>& refusal() const { return refusal_; }

 private:
  [[nodiscard]] const HelperEntry* living_fellow() const;
  Inbox<Result<>> in_store(Result<> (*work)(Store&, const std::string&), std::string name);

  Node& node_;
  HeldWorkers& workers_;
  Store& store_;
  std::optional<Instant> missed_since_;
  std::optional<Error> refusal_;
};

}  // namespace tp
