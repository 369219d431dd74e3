// Shows that a helper has the store of the pool's other helpers, and not another one or a copy. One helper,
// the anchor, names itself in etcd. Any other writes a new file, which the anchor or a helper that has done
// the same must find. Until then its gate is shut. When the anchor changes, all begin again. Its
// entry outlasts it, and only a helper whose store has the same id can follow it.
//
// A shard may be away, so only the catalog must have the file: see helper/core/shard_proof.hpp. But a helper
// that knows the store by another location than the anchor may have the former place of a shard that was
// moved, so it needs all.
#pragma once

#include "common/protocol/cause.hpp"
#include "helper/core/shard_proof.hpp"
#include "helper/node/node.hpp"

namespace tp {

struct ProofFile {
  uint64_t number = 0;
  bool is_on_every_shard = false;
  MSGPACK_DEFINE(number, is_on_every_shard)
};

struct FindProof {
  static constexpr uint16_t kType = 100;
  enum class Reply : uint8_t { kFound, kMissing, kStoreFails, kHasNoLease };
  Incarnation to{};
  ProofFile file{};
  bool is_own = false;  // The helper writes a file itself, to show whether its store works.
  Incarnation from{};
  MSGPACK_DEFINE(to, file, is_own, from)
};

class StoreProof {
 public:
  StoreProof(Node& node, HeldWorkers& workers, std::string location);

  // The anchor whose store this helper has shown itself to have, if any.
  [[nodiscard]] Incarnation anchor() const { return anchor_; }
  [[nodiscard]] uint64_t store() const { return store_; }  // As in HelperEntry, once it has an anchor.
  [[nodiscard]] const std::string& location() const { return location_; }
  // A helper joins without its proof if its fellows' store fails too, since it can still hold blocks.
  [[nodiscard]] bool may_join() const;
  // Set once it is certain that this helper has another store.
  [[nodiscard]] const std::optional<Error>& refusal() const { return refusal_; }
  // True while it has never had the store, and that has worked for its fellows for some time. It should then
  // not be in the pool: blocks and ledgers that only such helpers have cannot be published.
  [[nodiscard]] bool is_alone_without_store() const { return works_for_others_ >= kLooksAtOthers; }
  // Why it has never been able to use the store. Empty once it has.
  [[nodiscard]] Trouble trouble() const;
  // `observer` runs when one of those may have changed.
  void observe(std::function<void()> observer) { observers_.push_back(std::move(observer)); }

 private:
  static constexpr int kLooksAtOthers = 8;

  struct Witnesses {
    std::vector<Identity> helpers;
    bool have_leases = true;
  };
  using Answers = Inbox<Answer<FindProof::Reply>>;
  struct Verdict {
    bool found = false;
    std::optional<Identity> missed_by;
    std::optional<Identity> unknown_to;  // Its etcd lacks this helper's lease.
    std::optional<Identity> denied_by;   // It has a lease, and another key.
  };

  [[nodiscard]] bool is_proved() const;
  [[nodiscard]] Witnesses witnesses() const;
  [[nodiscard]] Duration allowing_for_store(Duration patience) const;
  [[nodiscard]] bool may_become_anchor() const;
  [[nodiscard]] bool has_larger_group() const;
  [[nodiscard]] bool may_have_other_shards() const;
  void update();
  Task<> keep_proved();
  Task<> attempt();
  Task<Result<>> write(ProofFile file, ShardProof::Ids shards);
  Task<> join_if_all_fail(Error trouble);
  Task<bool> works_for_a_fellow(Duration patience);
  Task<bool> is_cut_off();
  Task<> compare_with_fellows();
  std::vector<Identity> ask_some(FindProof request, Duration patience, const Answers& answers);
  Task<Verdict> show(ProofFile file);
  [[nodiscard]] std::optional<std::string> objection_to_store() const;
  Task<> become_anchor(Revision replaced);
  void note_missing(const Identity& fellow);
  void on_find(const FindProof& request, const Caller& caller);
  Task<> find_for(FindProof request, Caller caller);
  Task<> part_from(Identity stranger, Revision anchored);
  Task<> try_for_askers();
  template <class Work>
  Inbox<std::invoke_result_t<Work, Store&, ProofFile>> in_store(Work work, ProofFile file);

  Node& node_;
  HeldWorkers& workers_;
  ShardProof shards_{node_.loop, workers_};
  std::string location_;
  Incarnation anchor_{};
  uint64_t store_ = 0;
  bool ever_proved_ = false;
  bool put_off_ = false;
  bool has_told_why_ = false;   // It does not join.
  bool store_fails_ = false;    // At its last write.
  int works_for_others_ = 0;    // Looks in a row, since then.
  std::vector<Caller> askers_;  // They share one try of this helper's store.
  std::string last_trouble_;
  std::string write_error_;  // Of its last file.
  Revision anchored_ = 0;
  Duration write_time_{0};                   // Of its last file.
  std::optional<Instant> unanswered_since_;  // While its own store works, and the anchor stays the same.
  std::optional<Instant> missed_since_;
  std::map<Incarnation, int> closures_;
  std::optional<Error> refusal_;
  std::vector<std::function<void()>> observers_;
  Bell changed_;
  Scope scope_;
};

}  // namespace tp
