// What the pool keeps in etcd.
//
//   pool/helpers/ID            HelperEntry, from joining until drained
//   pool/alive/INCARNATION     under the helper's lease
//   pool/runs/NAME/RUN         RunEntry, until the run has been parked for a while
//   pool/barrier               written by a helper that must know that its watch has caught up
//   pool/anchor                HelperEntry of the helper whose store counts as the pool's
//   history                    changed by a helper that finds etcd emptied or restored
//   intents/NAME/RUN           written before a handover seals anything; nobody watches it
#pragma once

#include "env/kv.hpp"
#include "env/wire_version.hpp"
#include "format/layout.hpp"
#include "protocol/admin.hpp"
#include "protocol/names.hpp"

namespace tp {

struct Identity {
  HelperId id;
  Incarnation incarnation{};
  Address address;
  std::string domain;
  MSGPACK_DEFINE(id, incarnation, address, domain)
};

struct HelperEntry {
  Identity identity;
  HelperState state = HelperState::kActive;  // Never kSilent: that follows from the lease.
  int64_t pid = 0;
  std::string dir;
  Revision modified = 0;            // Not stored: etcd's.
  uint8_t wire_version = 1;         // Version 0.1.0 stored none.
  std::vector<Address> unused;      // It stored former addresses in this place.
  Incarnation anchor{};             // The helper whose store this one has shown itself to have.
  std::vector<Incarnation> former;  // Its last few.
  MSGPACK_DEFINE(identity, state, pid, dir, unused, wire_version, anchor, former)
};

// The configuration with which a ledger last came out of the store. Empty if an earlier release took it out.
struct Origin {
  ConfigId id{};
  uint64_t generation = 0;
  std::optional<uint64_t> sequence;  // The run's.
  MSGPACK_DEFINE(id, generation, sequence)
};

struct LedgerConfig {
  ConfigId id{};
  uint64_t generation = 0;
  // Two or three, or none while the ledger is "parked": it is then the store's snapshot of this generation.
  std::vector<Identity> members;
  Origin origin;
  [[nodiscard]] bool parked() const { return members.empty(); }
  MSGPACK_DEFINE(id, generation, members, origin)
};

// Why a complete step does not publish.
struct StepProblem {
  std::string message;
  std::vector<Slot> at_fault;
  bool permanent = false;
  MSGPACK_DEFINE(message, at_fault, permanent)
};

struct RunEntry {
  Declaration declaration;
  std::string owner;
  LedgerConfig ledger;
  bool closed = false;
  // A parked ledger's last members, until they have published its complete steps.
  std::vector<HelperId> settlers;
  StepProblem problem;   // What stopped them.
  bool claimed = false;  // In the store. Version 0.1.0 gave ledgers members without that.
  // The ledger has come out of the store, which does not name its members yet. Nobody asks them to vote.
  bool unrecorded = false;
  // Its RunInfo's, which tells it from a run of the same name that was removed. Earlier releases left it out.
  std::optional<uint64_t> sequence;
  Revision created = 0;  // These two are not stored: etcd's.
  Revision modified = 0;
  [[nodiscard]] bool takes_votes() const { return !ledger.parked() && !unrecorded; }
  MSGPACK_DEFINE(declaration, owner, ledger, closed, settlers, problem, claimed, unrecorded, sequence)
};

inline RunEntry entry_of(RunInfo info) {
  return {
      .declaration = std::move(info.declaration), .owner = std::move(info.owner), .sequence = info.sequence};
}

namespace keys {

constexpr std::string_view kWatched = "pool/";
constexpr std::string_view kHelpers = "pool/helpers/";
constexpr std::string_view kAlive = "pool/alive/";
constexpr std::string_view kRuns = "pool/runs/";
constexpr std::string_view kBarrier = "pool/barrier";
constexpr std::string_view kAnchor = "pool/anchor";

inline std::string helper(const HelperId& id) { return std::string(kHelpers) + id; }
inline std::string alive(Incarnation incarnation) {
  return fmt::format("{}{:016x}", kAlive, static_cast<uint64_t>(incarnation));
}
inline std::string run(const RunId& id) { return std::string(kRuns) + layout::run_folder(id); }
inline std::string intent(const RunId& id) { return "intents/" + layout::run_folder(id); }

}  // namespace keys

// Writes an entry only if etcd still holds the one that it was made from.
inline KvTransaction replace(const RunEntry& entry) {
  const std::string key = keys::run(entry.declaration.id);
  return {.unchanged = {{key, entry.modified}}, .puts = {{key, serialize(entry)}}};
}

inline KvTransaction removal_of(const RunEntry& entry) {
  const RunId& id = entry.declaration.id;
  return {.unchanged = {{keys::run(id), entry.modified}}, .deletes = {keys::run(id), keys::intent(id)}};
}

inline KvTransaction replace(const HelperEntry& entry) {
  const std::string key = keys::helper(entry.identity.id);
  return {.unchanged = {{key, entry.modified}}, .puts = {{key, serialize(entry)}}};
}

}  // namespace tp
