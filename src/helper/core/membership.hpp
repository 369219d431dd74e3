// Keeps this helper's own entry in etcd true, from joining to leaving.
#pragma once

#include "helper/core/store_proof.hpp"

namespace tp {

class Membership {
 public:
  // `known` is the setting as of its start, which it gives etcd if that has an earlier one.
  Membership(Node& node, Kv& kv, StoreProof& proof, FailureSetting known, int64_t pid, std::string dir,
             uint64_t staging_bytes, std::function<bool()> takes_no_votes);

  // True once etcd shows this incarnation in the state that node.draining() calls for.
  [[nodiscard]] bool in_effect() const;
  // True if another process has joined under this helper's id. This one then stays out of the pool.
  [[nodiscard]] bool displaced() const { return displaced_; }
  [[nodiscard]] bool may_have_joined() const { return asked_to_join_; }
  // Call it when the node is draining.
  void update() { changed_.ring(); }
  Task<> leave();
  // Runs if etcd takes its requests to join, and its copy of etcd never shows that. A helper that starts
  // during a restore may have got the copy from one that had yet to notice.
  std::function<void()> on_copy_astray = [] {};

 private:
  Task<> maintain();
  Task<> restore_failures();
  Task<> watch_disk(std::function<bool()> takes_no_votes);
  [[nodiscard]] bool is_up_to_date() const;
  [[nodiscard]] bool is_of_another_folder(const HelperEntry& entry) const;
  [[nodiscard]] bool pool_is_foreign() const;
  [[nodiscard]] Revision modified() const;  // Of the entry under its id.

  Node& node_;
  StoreProof& proof_;
  FailureSetting known_;
  int64_t pid_;
  std::string dir_;
  uint64_t staging_bytes_;
  bool takes_no_votes_ = false;
  bool asked_to_join_ = false;
  std::optional<Revision> joined_;  // That of its latest entry.
  bool displaced_ = false;
  bool leaving_ = false;
  Bell changed_;
  Scope scope_;
};

}  // namespace tp
