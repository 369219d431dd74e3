// What releases before epochs kept of a ledger: in a helper's journal of votes, in etcd and in the store. The
// first two of them wrote only the fields before each blank line.
#pragma once

#include "helper/ledger/messages.hpp"

namespace tp::migrate {

// The configuration with which a ledger last came out of the store.
struct OldOrigin {
  ConfigId id{};
  uint64_t generation = 0;
  std::optional<uint64_t> sequence;  // The run's.
  MSGPACK_DEFINE(id, generation, sequence)
};

// In etcd's entry, and as FileKind::kSuccessor.
struct OldMembers {
  ConfigId id{};
  uint64_t generation = 0;
  std::vector<Identity> members;  // None while the ledger was the snapshot of this generation.

  OldOrigin origin;
  MSGPACK_DEFINE(id, generation, members, origin)

  // Only then do generations put all its copies in order.
  [[nodiscard]] bool is_counted() const { return origin.id != ConfigId{}; }
};

// FileKind::kLedgerEntry.
struct OldPart {
  RunId run;  // Empty in a probe.
  ConfigId config{};
  Revision base = 0;    // Of the run's entry in etcd, when the handover began.
  uint64_t window = 0;  // 0 if it only names a configuration that replaced this helper's.
  StepIndex published = 0;
  std::vector<Vote> votes;

  std::optional<StepIndex> last;
  uint64_t generation = 0;
  std::vector<Identity> members;
  OldOrigin origin;
  bool won = false;
  ConfigId pledged{};
  std::tuple<Revision, OldMembers> nominee;
  std::vector<Visit> visits;
  MSGPACK_DEFINE(run, config, base, window, published, votes, last, generation, members, origin, won, pledged,
                 nominee, visits)
};

// Under pool/runs/NAME/RUN in etcd.
struct OldEntry {
  Declaration declaration;
  std::string owner;
  OldMembers ledger;
  bool closed = false;
  std::vector<HelperId> settlers;  // They had yet to publish a parked ledger's complete steps.
  StepProblem problem;
  bool claimed = false;

  bool unrecorded = false;  // Its members had not been asked to vote.
  std::optional<uint64_t> sequence;
  Revision created = 0;  // These two are etcd's.
  Revision modified = 0;
  MSGPACK_DEFINE(declaration, owner, ledger, closed, settlers, problem, claimed, unrecorded, sequence)

  [[nodiscard]] bool has_members() const { return !ledger.members.empty(); }
};

}  // namespace tp::migrate
