// Tells a folder that has moved within its pool from a copy that is started as another pool. The copy has the
// same key and may have the same etcd contents, and the first pool may be silent, so none of those tells.
//
// A pool's generation is a random number that its helpers note in their folders. It is neither in etcd nor in
// the store: it passes only from a running helper to one that has the same etcd. A helper whose folder has
// moved stays outside, and tells it to nobody. So if a running helper has its generation, the pool is there.
// Otherwise only the operator can let it in, and a new generation begins.
#pragma once

#include "helper/node/node.hpp"

namespace tp {

// The answer is 0 unless the helper has one, and its etcd has the asker.
struct AskGeneration {
  static constexpr uint16_t kType = 170;
  using Reply = uint64_t;
  Incarnation asker{};
  bool has_moved = false;
  MSGPACK_DEFINE(asker, has_moved)
};

// Runs beside a helper. It takes the generation of the oldest helper, which draws one if need be.
class Generation {
 public:
  // `known` is its folder's, and `note` hears of each other.
  Generation(Node& node, uint64_t known, std::function<void(uint64_t)> note);

 private:
  Task<> follow_oldest();
  void take(uint64_t generation);
  void on_question(const AskGeneration& question, const Caller& caller);
  Task<> answer_moved(Incarnation asker, Caller caller);

  Node& node_;
  uint64_t generation_;
  std::function<void(uint64_t)> note_;
  Bell changed_;
  Scope scope_;
};

// Runs in place of the helper of a moved folder, with a `kv` of its own.
class MovedFolder {
 public:
  // `label` names it to the operator. `let_in` gets the generation to go on with: 0 after a take-over.
  MovedFolder(Loop& loop, Network& network, Kv& kv, uint64_t generation, const std::string& label,
              std::function<void(uint64_t)> let_in);

 private:
  Task<> wait(uint64_t generation, std::function<void(uint64_t)> let_in);
  Task<bool> is_taken_over();
  Task<uint64_t> ask_any_helper();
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
