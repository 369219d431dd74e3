// Notices that etcd has gone back in time: it was emptied, or restored from a backup. That breaks every
// watch, so it looks before each new one. A client that notices leaves word in a mark, for those that
// began before but had not seen enough to tell. What has been compacted proves nothing
// here: the watch then lists again, and its user compares that with what it had.
#pragma once

#include "helper/etcd/gateway.hpp"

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
  struct Mark {
    uint64_t id = 0;        // Random, and 0 if there is no mark.
    int64_t broken_ms = 0;  // etcd has gone back since this time of day.
    Revision modified = 0;  // Not stored: etcd's.
    MSGPACK_DEFINE(id, broken_ms)
  };

  static Mark mark_in(const Reply& reply);
  Task<Result<Reply>> write(Mark mark);
  Task<> begin();
  Task<> beat();
  void note_waking();
  Task<Result<Reply>> read(const std::string& key);
  Task<Result<std::optional<KvChange>>> read_past(std::string key, Revision revision);
  Task<Result<bool>> has_lost_witness();

  Loop& loop_;
  Gateway& gateway_;
  std::function<void()> on_gone_back_;
  Mark mark_;
  int64_t began_ms_;
  int64_t sure_ms_;   // When it last had word from etcd as it knows it.
  KvChange witness_;  // The latest put.
  Instant awake_;
  Instant backlog_until_;
  int64_t awake_ms_;  // What it reads now has come since.
  bool gone_back_ = false;
  Scope scope_;
};

}  // namespace tp::etcd
