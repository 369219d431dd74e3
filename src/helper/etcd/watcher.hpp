#pragma once

#include "helper/etcd/history.hpp"

namespace tp::etcd {

// Follows a prefix: one listing, unless it is given a position, and then a stream of events.
//
// etcd 3.4's gateway has no heartbeat for a stream, and the revision in a stream's header may be ahead of its
// events. So the revision moves only with events, or when a range read proves that nothing is missing. That
// read is made when other calls have seen a newer revision and the stream says nothing.
class Watcher {
 public:
  Watcher(Loop& loop, Gateway& gateway, History& history, std::string prefix, KvPosition from,
          std::function<void(KvUpdate)> on_update);
  Watcher(const Watcher&) = delete;
  Watcher& operator=(const Watcher&) = delete;
  ~Watcher();

  // Someone may be waiting for the watch to reach this revision.
  void expect(Revision revision);

 private:
  Task<> follow();
  Task<> audit();
  Task<> deliver();
  Task<> list();
  Task<Result<KvUpdate>> read_pages(size_t most_keys, Duration limit);
  Task<> stream();
  Task<> verify();
  void apply(const std::vector<StoredKey>& events);
  void advance(Revision revision);
  void interrupt(const Error& why);

  Loop& loop_;
  Gateway& gateway_;
  History& history_;
  std::string prefix_;
  std::function<void(KvUpdate)> on_update_;

  bool listed_;
  Revision revision_;
  int64_t key_count_;
  std::optional<KvUpdate> undelivered_;
  Bell updated_;

  std::optional<Inbox<Result<Reply>>> replies_;  // Of the open stream.
  Http::Id stream_ = 0;
  uint64_t stream_epoch_ = 0;
  Revision newest_seen_ = 0;
  Revision expected_ = 0;
  Instant last_answer_;
  Instant verify_after_;
  Bell behind_;
  Scope scope_;
};

}  // namespace tp::etcd
