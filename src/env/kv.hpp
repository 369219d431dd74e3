#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.hpp"

namespace tp {

using Revision = int64_t;

struct KvChange {
  std::string key;
  std::optional<std::string> value;  // Empty if the key was deleted.
  Revision created = 0;
  Revision modified = 0;
};

struct KvUpdate {
  bool reset = false;     // `changes` lists every key; forget the others.
  Revision revision = 0;  // All changes up to here have now been delivered. Never decreases.
  std::vector<KvChange> changes;
};

struct KvTransaction {
  std::vector<std::pair<std::string, Revision>>
      unchanged;  // Each key's `modified` must equal this; 0: absent.
  std::vector<std::pair<std::string, std::string>> puts;
  std::vector<std::string> deletes;
};

struct KvOutcome {
  bool won = false;
  Revision revision = 0;  // The store's revision after the transaction.
};

// The part of etcd that a helper uses. Keys are relative to the pool's prefix. No call blocks.
class Kv {
 public:
  virtual ~Kv() = default;

  // Follows the keys under `prefix`, from a reset on, through outages and compactions. Call it once.
  virtual void watch(const std::string& prefix, std::function<void(const KvUpdate&)> on_update) = 0;
  // Answers within about two seconds. After an error the transaction may still take effect.
  virtual void transact(KvTransaction transaction, std::function<void(Result<KvOutcome>)> done) = 0;
  // Keeps one key alive under a lease of a few seconds, and puts it back whenever the lease has expired.
  virtual void hold(const std::string& key, const std::string& value) = 0;
};

}  // namespace tp
