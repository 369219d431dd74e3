// Tells a folder that has moved within its pool from a copy that is started as another pool. The copy has the
// same key and may have the same etcd contents, and the first pool may be silent, so none of those tells.
//
// A pool's generation is a random number that its helpers note in their folders. It is neither in etcd nor in
// the store: it passes only from a running helper to one that has the same etcd. A helper whose folder has
// moved stays outside, and tells it to nobody. So if a running helper has its generation, the pool is there.
// Otherwise only the operator can let it in, and a new generation begins. One also begins when a new helper
// is the first to start, so a helper keeps those that it had before.
#pragma once

#include "helper/node/node.hpp"

namespace tp {

using Generations = std::vector<uint64_t>;  // In the order in which a helper heard of them.

// The answer is empty unless the helper's etcd has the asker.
struct AskGeneration {
  static constexpr uint16_t kType = 170;
  using Reply = Generations;
  Incarnation asker{};
  bool has_moved = false;
  MSGPACK_DEFINE(asker, has_moved)
};

// Runs beside a helper. It takes the generations of the oldest helper, which draws one if need be.
class Generation {
 public:
  // `known` are its folder's, and `note` hears of each change.
  Generation(Node& node, Generations known, std::function<void(Generations)> note);

 private:
  Task<> follow_oldest();
  void take(const Generations& heard);
  void on_question(const AskGeneration& question, const Caller& caller);
  Task<> answer_moved(Incarnation asker, Caller caller);

  Node& node_;
  Generations known_;
  std::function<void(Generations)> note_;
  Bell changed_;
  Scope scope_;
};

// Runs in place of the helper of a moved folder, with a `kv` of its own.
class MovedFolder {
 public:
  // `label` names it to the operator. `let_in` gets the generations to go on with: none after a take-over.
  MovedFolder(Loop& loop, Network& network, Kv& kv, Generations known, const std::string& label,
              std::function<void(Generations)> let_in);

 private:
  Task<> wait(Generations known, std::function<void(Generations)> let_in);
  Task<bool> is_taken_over();
  Task<Generations> ask_any_helper();
  Inbox<Result<KvOutcome>> transact(KvTransaction transaction);

  Loop& loop_;
  Kv& kv_;
  const Incarnation self_;
  Rpc rpc_;
  Peers peers_{rpc_};
  Directory directory_;
  Scope scope_;
};

}  // namespace tp
