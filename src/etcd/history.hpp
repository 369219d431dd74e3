// Notices that etcd has gone back in time: it was emptied, or restored from a backup. That breaks every
// watch, so it looks before each new one. The first client to notice changes a mark, for those that had not
// seen enough to tell.
#pragma once

#include "etcd/gateway.hpp"

namespace tp::etcd {

class History {
 public:
  // Without `on_gone_back` it looks at nothing.
  History(Loop& loop, Gateway& gateway, std::function<void()> on_gone_back);

  // Takes a change that a watch has brought.
  void note(const KvChange& change);
  // True if etcd still has all that this client has seen, which includes the revision `seen`.
  Task<bool> confirm(Revision seen);

 private:
  Task<> begin();
  Task<Result<KvChange>> read(std::string key);
  Task<Result<bool>> has_witness();

  Loop& loop_;
  Gateway& gateway_;
  std::function<void()> on_gone_back_;
  std::optional<KvChange> mark_;
  KvChange witness_;  // The latest put.
  bool gone_back_ = false;
  Scope scope_;
};

}  // namespace tp::etcd
