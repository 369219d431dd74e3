// What the pool keeps in etcd.
//
//   pool/helpers/ID            HelperEntry, from joining until drained
//   pool/alive/INCARNATION     under the helper's lease
//   pool/ledgers/NAME/RUN/UID  RunEntry, until the run has been parked for a while. Only a hint
//   pool/barrier               written by a helper that waits for its watch to catch up, or deletes a key
//   pool/anchor/6              HelperEntry of the helper whose store counts as the pool's
//   pool/failures              FailuresEntry, unless the pool has always been set to bear one
//   pool/level                 LevelEntry, unless the pool has the first level
//   pool/revoked/TOKEN         empty; the token with this id is revoked
//   history                    changed by a helper that finds etcd emptied or restored
//   marks/NUMBER               for a moment, to tell whether another helper has the same etcd
#pragma once

#include "common/env/kv.hpp"
#include "common/env/wire_version.hpp"
#include "common/format/layout.hpp"
#include "common/protocol/failures.hpp"
#include "helper/node/epoch.hpp"

namespace tp {

struct HelperEntry {
  Identity identity;
  HelperState state = HelperState::kActive;  // Never kSilent: that follows from the lease.
  int64_t pid = 0;
  std::string dir;
  Revision modified = 0;             // Not stored: etcd's.
  uint8_t wire_version = 1;          // Version 0.1.0 stored none.
  std::vector<Address> unused;       // It stored former addresses in this place.
  Incarnation anchor{};              // The helper whose store this one has shown itself to have.
  std::vector<Incarnation> former;   // Its last few.
  std::vector<Incarnation> awaited;  // Others that ledgers had under its id when it was forgotten.
  uint64_t store =
      0;  // A hash of the ids of the store that it, or else a former one, was last proved to have.
  uint64_t staging_bytes = 0;   // Its limit, or 0 if that is unknown.
  std::string store_location;   // Of `store`.
  bool takes_no_votes = false;  // Its disk fails or is full, so it can be given no ledger.
  MSGPACK_DEFINE(identity, state, pid, dir, unused, wire_version, anchor, former, awaited, store,
                 staging_bytes, store_location, takes_no_votes)

  // The entry may be from a backup, and older than a member that has its id.
  [[nodiscard]] bool gives_up(Incarnation member) const {
    return state == HelperState::kLost &&
           (member == identity.incarnation || std::ranges::count(former, member) > 0 ||
            std::ranges::count(awaited, member) > 0);
  }
};

struct FailuresEntry {
  FailureSetting setting;
  Revision modified = 0;  // Not stored: etcd's.
  MSGPACK_DEFINE(setting)
};

struct LevelEntry {
  uint8_t level = kFirstLevel;
  Revision modified = 0;  // Not stored: etcd's.
  MSGPACK_DEFINE(level)
};

// A run, in an epoch that is decided.
struct RunEntry {
  Declaration declaration;  // Abridged.
  std::string owner;
  Epoch ledger;
  uint64_t sequence = 0;  // Its RunInfo's.
  bool is_to_close =
      false;  // In a hint: `close` has found the ledger stuck, and leaves that to its next driver.
  Revision modified = 0;  // Not stored: etcd's, in a hint.
  [[nodiscard]] bool closed() const { return ledger.closed(); }
  MSGPACK_DEFINE(declaration, owner, ledger, sequence, is_to_close)
};

inline RunEntry entry_of(RunInfo info, Epoch epoch) {
  return {std::move(info.declaration).abridged(), std::move(info.owner), std::move(epoch), info.sequence};
}

namespace keys {

constexpr std::string_view kWatched = "pool/";
constexpr std::string_view kHelpers = "pool/helpers/";
constexpr std::string_view kAlive = "pool/alive/";
constexpr std::string_view kRuns = "pool/ledgers/";
constexpr std::string_view kEarlierRuns = "pool/runs/";  // Then NAME/RUN, before release 0.3.0.
constexpr std::string_view kBarrier = "pool/barrier";
constexpr std::string_view kFailures = "pool/failures";
constexpr std::string_view kLevel = "pool/level";
constexpr std::string_view kRevoked = "pool/revoked/";
constexpr std::string_view kOwnFolderSuffix = "+";  // Of a run's key: see RunUid.

inline std::string helper(const HelperId& id) { return std::string(kHelpers) + id; }
inline std::string alive(Incarnation incarnation) {
  return fmt::format("{}{:016x}", kAlive, static_cast<uint64_t>(incarnation));
}
// Helpers from before the first level cannot ask later ones, so each of those releases has a key of its own.
inline std::string anchor() { return fmt::format("pool/anchor/{}", kFirstLevel); }
inline std::string mark(uint64_t number) { return fmt::format("marks/{:016x}", number); }
inline std::string run(const RunId& id) {
  return fmt::format("{}{}/{:016x}{}", kRuns, layout::home_folder(id), static_cast<uint64_t>(id.uid),
                     id.uid.has_own_folder() ? kOwnFolderSuffix : "");
}

}  // namespace keys

// Writes an entry only if etcd still holds the one that it was made from.
inline KvTransaction replace(const HelperEntry& entry) {
  const std::string key = keys::helper(entry.identity.id);
  return {.unchanged = {{key, entry.modified}}, .puts = {{key, serialize(entry)}}};
}

// Deletes a key only if it is as it was at that revision. The barrier shows later that something was deleted.
inline KvTransaction removal_of(const std::string& key, Revision modified) {
  return {.unchanged = {{key, modified}}, .puts = {{std::string(keys::kBarrier), ""}}, .deletes = {key}};
}

inline KvTransaction replace(const FailuresEntry& entry) {
  const std::string key(keys::kFailures);
  return {.unchanged = {{key, entry.modified}}, .puts = {{key, serialize(entry)}}};
}

inline KvTransaction replace(const LevelEntry& entry) {
  const std::string key(keys::kLevel);
  return {.unchanged = {{key, entry.modified}}, .puts = {{key, serialize(entry)}}};
}

}  // namespace tp
