#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/base/serial.hpp"

namespace tp {

using Revision = int64_t;

struct KvChange {
  std::string key;
  std::optional<std::string> value;  // Empty if the key was deleted.
  Revision created = 0;
  Revision modified = 0;
  MSGPACK_DEFINE(key, value, created, modified)
};

struct KvUpdate {
  bool reset = false;     // `changes` lists every key; forget the others.
  Revision revision = 0;  // All changes up to here have now been delivered. Never decreases.
  std::vector<KvChange> changes;
  MSGPACK_DEFINE(reset, revision, changes)
};

// How far a copy of the keys under a prefix has come.
struct KvPosition {
  Revision revision = 0;  // 0 if there is no copy yet.
  int64_t key_count = 0;
};

struct KvTransaction {
  std::vector<std::pair<std::string, Revision>>
      unchanged;  // Each key's `modified` must equal this; 0: absent.
  std::vector<std::pair<std::string, std::string>> puts;
  std::vector<std::string> deletes;
};

// Changes nothing, since its condition never holds, but etcd refuses it whenever it would refuse a write.
inline KvTransaction write_probe() { return {.unchanged = {{"probe", -1}}, .puts = {{"probe", ""}}}; }

struct KvOutcome {
  bool won = false;
  Revision revision = 0;  // The store's revision after the transaction.
};

// The part of etcd that a helper uses. Keys are relative to the pool's prefix. No call blocks.
class Kv {
 public:
  virtual ~Kv() = default;

  // Follows the keys under `prefix`, through outages and compactions. With no copy yet, it begins with a
  // reset. There is one watch at a time.
  virtual void watch_from(KvPosition from, const std::string& prefix,
                          std::function<void(const KvUpdate&)> on_update) = 0;
  void watch(const std::string& prefix, std::function<void(const KvUpdate&)> on_update) {
    watch_from({}, prefix, std::move(on_update));
  }
  // Updates that were already on their way may still come.
  virtual void end_watch() = 0;
  // The newest in any answer of etcd. While a key is held, there is one every second or two.
  [[nodiscard]] virtual Revision newest_revision() const = 0;
  // Answers within about two seconds. After an error the transaction may still take effect.
  virtual void transact(KvTransaction transaction, std::function<void(Result<KvOutcome>)> done) = 0;
  // Asks every member of etcd. The error names those that do not serve. Answers within a few seconds.
  virtual void check_members(std::function<void(Result<>)> done) = 0;
  // Keeps one key alive under a lease of a few seconds, and puts it back whenever the lease has expired.
  virtual void hold(const std::string& key, const std::string& value) = 0;
};

}  // namespace tp
