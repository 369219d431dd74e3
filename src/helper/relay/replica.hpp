// etcd's watched keys as they were at one revision, kept so that they can be passed on. No I/O.
#pragma once

#include <deque>
#include <unordered_map>

#include "common/env/kv.hpp"

namespace tp {

class Replica {
 public:
  // Whoever is behind by more than `most_changes` gets a whole copy.
  explicit Replica(size_t most_changes) : most_changes_(most_changes) {}

  // Takes an update from any source, if it is a reset or starts at or before this copy's revision. Returns
  // the part of it that is new, if any is.
  std::optional<KvUpdate> absorb(KvUpdate update);
  // True if no changes can have led from this copy to that later listing, so etcd must have gone back. Once
  // it is compacted, nothing else shows that. Whoever deletes a key without a lease also writes the barrier.
  [[nodiscard]] bool is_contradicted_by(const KvUpdate& listing) const;
  // What brings a copy at revision `after` up to this one.
  [[nodiscard]] KvUpdate since(Revision after) const;

  [[nodiscard]] Revision revision() const { return revision_; }  // 0 before the first reset.
  [[nodiscard]] KvPosition position() const { return {revision_, std::ssize(rows_)}; }
  [[nodiscard]] bool contains(const std::string& key) const { return rows_.contains(key); }

 private:
  size_t most_changes_;
  Revision revision_ = 0;
  std::unordered_map<std::string, KvChange> rows_;
  std::deque<KvChange> log_;  // Has every change after `log_start_`, oldest first.
  Revision log_start_ = 0;
};

}  // namespace tp
