// What proposers, members and the drivers of handovers say to each other. Types 32 to 47.
#pragma once

#include "common/protocol/check.hpp"
#include "helper/ledger/life.hpp"
#include "helper/node/digest_memory.hpp"

namespace tp {

// The ballot of a vote that a handover installed. No later ballot can replace it.
constexpr Ballot kDecided{UINT64_MAX, {}, 0};

struct Vote {
  StepIndex step = 0;
  Slot slot = 0;
  Ballot ballot;
  Digest digest;
  Holders holders;
  bool synced = false;
  MSGPACK_DEFINE(step, slot, ballot, digest, holders, synced)
};

// One member's copy of a ledger. The id is checked, because another helper may have taken over its address.
struct MemberRef {
  RunId run;
  ConfigId config{};
  HelperId member;
  Incarnation asker{};
  MSGPACK_DEFINE(run, config, member, asker)
};

// On a whole batch.
enum class Verdict : uint8_t {
  kYes = 0,          // But for the slots that are outbid.
  kSealed = 1,       // It no longer votes in this epoch.
  kPublished = 2,    // The registers are gone: ask the manifest.
  kTooFarAhead = 3,  // The run has too many open steps.
  kPastTheEnd = 4,   // A writer has said that the run ends before this step.
  kEnded = 5,        // And this member has synced that as the run's end.
};

// The number of a whole step, as one seat's ending has it.
struct SeatNumber {
  int64_t number = 0;
  Slot seat = 0;
  MSGPACK_DEFINE(number, seat)
};

struct VoteReply {
  Verdict verdict = Verdict::kSealed;
  std::vector<Slot> outbid;     // It has promised a higher ballot for these. In the request's order.
  uint64_t promised_round = 0;  // The highest of those.
  std::vector<Vote> votes;      // To a Prepare: what it has accepted for the others, synced or not.
  StepIndex published = 0;
  std::optional<Epoch> newest;       // kSealed: for a proposer that etcd does not reach.
  int64_t view = 0;                  // For the senders of such a proposer.
  bool is_last = false;              // These two to a Prepare: the run is to end with this step,
  std::optional<SeatNumber> lowest;  // and the lowest number in all its votes, if those are endings.
  MSGPACK_DEFINE(verdict, outbid, promised_round, votes, published, newest, view, is_last, lowest)
};

struct Prepare {
  static constexpr uint16_t kType = 32;
  using Reply = VoteReply;
  MemberRef to;
  StepIndex step = 0;
  std::vector<Slot> slots;  // Ascending.
  Ballot ballot;
  MSGPACK_DEFINE(to, step, slots, ballot)
};

// kYes comes only after the votes are synced.
struct Accept {
  static constexpr uint16_t kType = 33;
  using Reply = VoteReply;
  MemberRef to;
  StepIndex step = 0;
  std::vector<Vote> votes;  // Of that step, by slot.
  MSGPACK_DEFINE(to, step, votes)
};

enum class Standing : uint8_t {
  kIntact = 0,     // The incarnation that was installed.
  kRestarted = 1,  // Read back from a disk, which may be old.
  kWiped = 2,      // It knows nothing of this epoch.
  kForgotten = 3,  // Not an answer: the operator has declared it lost.
  kDrained = 4,  // Nor this: the store says that it has left for good, and kept nothing that the store lacks.
};

struct LedgerState {
  Standing standing = Standing::kWiped;
  StepIndex published = 0;
  std::vector<Vote> votes;  // By step and slot.
  uint64_t open_steps = 0;
  bool assembling = false;    // It is publishing step `published` now.
  StepProblem problem;        // With step `published`.
  std::vector<Visit> visits;  // Only with the first page of a sealed member.
  std::optional<StepIndex> last;
  std::optional<Epoch> newest;  // If a later one is decided.
  Incarnation incarnation{};
  Ballot promised;  // These two are about its successor.
  std::optional<Nominee> accepted;
  std::set<Incarnation> living;  // The members that keep their leases, by this one's copy of etcd.
  std::optional<Digest> latest;  // To a seal: that in slot 0 of the last published step, if it knows.
  bool may_lack_votes = false;   // To a seal: its disk failed to read a part of its journal.
  bool may_be_a_clone = false;   // To a seal: as in LedgerOptions.
  MSGPACK_DEFINE(standing, published, votes, open_steps, assembling, problem, visits, last, newest,
                 incarnation, promised, accepted, living, latest, may_lack_votes, may_be_a_clone)
};

// One place for each member of an epoch; empty while it has not answered.
using MemberStates = std::vector<std::optional<LedgerState>>;

// The first `most` votes from this block on. A large ledger in one message would hold up every other run.
struct VotePage {
  StepIndex step = 0;
  Slot slot = 0;
  uint64_t most = 0;
  bool only_changes = false;  // An intact member leaves out those that are as ReadLedger::to_copy gave them.
  MSGPACK_DEFINE(step, slot, most, only_changes)
};

struct SomeBlocks {
  StepIndex step = 0;
  std::vector<Slot> slots;  // Ascending.
  MSGPACK_DEFINE(step, slots)
};

struct ReadLedger {
  static constexpr uint16_t kType = 34;
  using Reply = LedgerState;
  MemberRef to;
  uint64_t most_steps = UINT64_MAX;  // The oldest that have votes.
  std::optional<SomeBlocks> only;    // Their votes will do instead.
  std::optional<VotePage>
      to_copy;  // For a handover. Only a member that votes answers, and it then notes its changes.
  MSGPACK_DEFINE(to, most_steps, only, to_copy)
};

// Ends a member's voting, and is the prepare of the Paxos for its successor. It answers with a page
// of its votes, also if it has promised a higher ballot.
struct Seal {
  static constexpr uint16_t kType = 39;
  using Reply = LedgerState;
  HelperId to;
  RunId run;
  Epoch epoch;
  Ballot ballot;  // Its proposer is the driver.
  VotePage page;
  MSGPACK_DEFINE(to, run, epoch, ballot, page)
};

// To every helper, once a quorum of `epoch` is forgotten. The answer is any later epoch that it knows to be
// decided. If it knows none, no successor that those members may have chosen will vote here.
struct SeekSuccessor {
  static constexpr uint16_t kType = 43;
  using Reply = std::optional<Epoch>;
  Incarnation to{};
  RunId run;
  Epoch epoch;
  MSGPACK_DEFINE(to, run, epoch)
};

// Asks whether a helper could be a member: it answers after a synced write.
struct Probe {
  static constexpr uint16_t kType = 35;
  using Reply = NoReply;
  Incarnation to{};
  Incarnation driver{};
  std::string ballast;       // So that a link which is too slow for the ledger shows before the seal.
  bool last_resort = false;  // No helper stays in the pool, so one that drains must do.
  MSGPACK_DEFINE(to, driver, ballast, last_resort)
};

// A ledger or a part of one: what a member is given at the start, and what it writes to its journal, as
// FileKind::kLedgerCopy.
struct LedgerPart {
  RunId run;
  Epoch epoch;
  uint64_t window = 0;  // How many steps may be open. 0 if the member was wiped, and has only its promises.
  StepIndex published = 0;
  std::vector<Vote> votes;
  std::optional<StepIndex> last;  // Its writers have said that the run ends with this step.
  CopyLife life;
  std::vector<Visit> visits;  // Only in the entries of the roster, which have no votes.
  MSGPACK_DEFINE(run, epoch, window, published, votes, last, life, visits)
};

// Answered once synced. A large ledger takes several. No proposer learns the epoch's id unless it is decided,
// so until then it is inert.
struct Install {
  static constexpr uint16_t kType = 36;
  using Reply = NoReply;
  Incarnation to{};
  LedgerPart ledger;
  std::vector<Visit> visits;  // Synced just after the answer.
  Incarnation driver{};
  std::optional<RunEntry>
      run;                   // With the first: the run in the epoch before, in case etcd has not told of it.
  bool last_resort = false;  // As in Probe.
  std::optional<Digest> latest;  // As in LedgerState.
  MSGPACK_DEFINE(to, ledger, visits, driver, run, last_resort, latest)
};

// The accept of the Paxos for a successor. Answered once synced. kConflict if it is outbid.
struct Nominate {
  static constexpr uint16_t kType = 40;
  using Reply = NoReply;
  Incarnation to{};
  RunId run;
  ConfigId config{};
  Nominee nominee;
  bool as_intact = false;  // The driver will count it so. An incarnation may have dropped the copy that was.
  MSGPACK_DEFINE(to, run, config, nominee, as_intact)
};

// To the members of an epoch that is decided, and to those of earlier ones. Answered once synced.
struct Decided {
  static constexpr uint16_t kType = 38;
  using Reply = bool;  // It has a copy that will see to it that the store gets this epoch or a later one.
  HelperId to;
  RunId run;
  Epoch epoch;
  Incarnation from{};
  MSGPACK_DEFINE(to, run, epoch, from)
};

struct EndState {
  std::optional<StepIndex> last;      // Chosen, and synced.
  std::optional<StepIndex> proposed;  // The member takes no vote past this step.
  StepIndex end = 0;                  // Past the last step that is published or has a vote.
  MSGPACK_DEFINE(last, proposed, end)
};

// Proposes the run's last step, or with none only asks. A sealed member refuses.
struct EndRun {
  static constexpr uint16_t kType = 42;
  using Reply = EndState;
  MemberRef to;
  std::optional<StepIndex> last;
  bool is_chosen = false;  // A quorum has taken the proposal. It is answered once synced.
  MSGPACK_DEFINE(to, last, is_chosen)
};

// Members are named by their positions.
struct Handoff {
  size_t from = 0;        // It has published a step,
  uint64_t store_ms = 0;  // and its own calls to the store took this long.
  size_t leader = 0;      // The first to try from now on.
  bool yields = false;    // That is so because `from` is slow.
  MSGPACK_DEFINE(from, store_ms, leader, yields)
};

// The manifests of the first `published` steps are durable.
struct Published {
  static constexpr uint16_t kType = 37;
  MemberRef to;
  StepIndex published = 0;
  std::vector<BlockDigest> blocks;  // These two are about the last of them, and come only from its assembler.
  std::optional<Handoff> handoff;
  MSGPACK_DEFINE(to, published, blocks, handoff)
};

// Asks for digests of a published step. The answer is empty if the helper does not remember them.
struct Recall {
  static constexpr uint16_t kType = 41;
  using Reply = std::vector<BlockDigest>;
  StepName step;
  std::vector<Slot> slots;
  std::vector<BlockDigest> read;  // Or all of the step's, from the store, for it to remember.
  MSGPACK_DEFINE(step, slots, read)
};

}  // namespace tp
