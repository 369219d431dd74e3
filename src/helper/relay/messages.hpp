// Between a helper and one that passes etcd's changes on to it. It needs the pool's key.
#pragma once

#include "common/env/loop.hpp"
#include "helper/node/entries.hpp"

namespace tp {

struct Changes {
  KvUpdate update;     // Of revision 0 if there is no whole copy to be had yet.
  Revision heard = 0;  // The newest revision that etcd has shown the sender, if that watches etcd itself.
  MSGPACK_DEFINE(update, heard)
};

struct GetChanges {
  static constexpr uint16_t kType = 80;
  using Reply = Changes;
  // Either of these two shows that both helpers use one etcd.
  Incarnation to{};  // Needed unless `after` is 0.
  Incarnation
      from{};  // If `after` is 0, the copy must have this one's lease. It is then newer than the asker.
  Revision after = 0;
  bool wait = false;  // For a change, or else for at most kRelayHeartbeat.
  MSGPACK_DEFINE(to, from, after, wait)
};

constexpr Duration kRelayHeartbeat = 2s;

}  // namespace tp
