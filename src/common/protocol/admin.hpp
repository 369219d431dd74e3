// What operators ask of any helper. Types 64 to 79. A token serves for the calls about runs, and shows and
// closes only its user's.
#pragma once

#include <map>
#include <optional>

#include "common/async/rpc.hpp"
#include "common/format/declaration.hpp"
#include "common/protocol/failures.hpp"
#include "common/protocol/pulse.hpp"

namespace tp {

using HelperId = std::string;  // Chosen by the operator, and kept over restarts.

enum class HelperState : uint8_t {
  kActive = 0,
  kDraining = 1,
  kSilent = 2,  // Its lease has expired: dead, paused or cut off from etcd.
  kLost = 3,    // Forgotten by the operator.
};

struct HelperStatus {
  HelperId id;
  Address address;
  std::string domain;
  HelperState state = HelperState::kActive;
  int64_t pid = 0;
  std::string dir;
  MSGPACK_DEFINE(id, address, domain, state, pid, dir)
};

struct RunSummary {
  RunId id;
  std::string owner;
  std::vector<HelperId> ledger;  // Empty while the ledger lies in the store.
  bool closed = false;
  std::vector<HelperId> voters;  // The members that have not restarted.
  uint32_t failures = 1;         // That the ledger was made to bear.
  MSGPACK_DEFINE(id, owner, ledger, closed, voters, failures)
};

struct PoolStatus {
  int64_t view = 0;
  std::vector<HelperStatus> helpers;  // A helper that has finished draining is not listed.
  std::vector<RunSummary> runs;       // Those that are in etcd: in use, or idle or closed a moment ago.
  std::string doubt;                  // Why all this may be old. Empty if etcd has just confirmed it.
  uint32_t failures = 1;              // That it is set to bear.
  MSGPACK_DEFINE(view, helpers, runs, doubt, failures)
};

// Answered from the helper's own copy of etcd.
struct GetPoolStatus {
  static constexpr uint16_t kType = 64;
  using Reply = PoolStatus;
  MSGPACK_DEFINE()
};

struct ReadClock {
  static constexpr uint16_t kType = 135;
  using Reply = int64_t;  // Unix ms, by its machine's own clock.
  MSGPACK_DEFINE()
};

struct LeftRuns {
  std::vector<RunSummary> runs;
  uint64_t more = 0;      // That were not looked at, to keep the answer quick.
  uint64_t unnamed = 0;   // Whose notes are damaged.
  uint64_t away = 0;      // That were out of the store when they were last looked for, which was not now.
  std::string elsewhere;  // Why some run is left out that this pool may not take.
  MSGPACK_DEFINE(runs, more, unnamed, away, elsewhere)
};

// From the store: one simulation's runs, or else all that have left etcd with unpublished blocks. Some may be
// in etcd too, which then knows better.
struct ListLeftRuns {
  static constexpr uint16_t kType = 75;
  using Reply = LeftRuns;
  std::string name;
  std::string run;  // In place of `name`: every simulation's runs whose names begin so.
  MSGPACK_DEFINE(name, run)
};

// A step that has saved blocks and is not published.
struct OpenStep {
  StepIndex step = 0;
  uint32_t saved = 0;
  std::vector<Slot> missing;
  std::string problem;  // Why a complete step does not publish: overlapping boxes, a hole, a lost block.
  std::vector<Slot> at_fault;
  std::optional<int64_t> given_number;  // By a writer of whole steps that has ended it.
  MSGPACK_DEFINE(step, saved, missing, problem, at_fault, given_number)

  [[nodiscard]] std::optional<int64_t> number(const Declaration& run) const {
    return run.writers > 0 ? given_number : run.step_number(step);
  }
  // "step 50", for messages.
  [[nodiscard]] std::string name(const Declaration& run) const {
    return number(run) ? fmt::format("step {}", *number(run)) : "the next step";
  }
};

struct RunStatus {
  Declaration declaration;
  StepIndex published = 0;  // How many steps are.
  uint64_t open_step_count = 0;
  std::vector<OpenStep> open_steps;  // The oldest few. The first is step `published`, even if it is empty.
  // These two only of a ledger that lies in the store.
  std::optional<uint64_t> complete_steps;
  bool settling = false;  // Its last members still try to publish those.
  bool closed = false;
  std::optional<uint64_t> sequence;    // About the time of its declaration, in Unix ms.
  std::optional<int64_t> last_number;  // Of the last published whole step, if that could be read in time.
  std::optional<StepIndex> last;       // That a writer has named in `finish`.
  MSGPACK_DEFINE(declaration, published, open_step_count, open_steps, complete_steps, settling, closed,
                 sequence, last_number, last)
};

// Answers within 3 s. kNotFound if the run is deleted, or never was.
struct GetRunStatus {
  static constexpr uint16_t kType = 65;
  using Reply = RunStatus;
  RunId run;
  MSGPACK_DEFINE(run)
};

struct EndedStall {
  uint64_t clock_ms = 0;  // When the block was saved, by HelperReport::clock_ms.
  uint64_t waited_ms = 0;
  StepIndex step = 0;
  MSGPACK_DEFINE(clock_ms, waited_ms, step)
};

// Totals since the helper started.
struct RunTraffic {
  RunId run;
  uint64_t blocks = 0;  // Staged here.
  uint64_t raw_bytes = 0;
  uint64_t encoded_bytes = 0;
  uint64_t recent_wait_ms = 0;  // The longest that a block of the newest step here took to be saved.
  uint64_t recent_lag_ms = 0;   // From its last block until visible, for the last step published here.
  uint64_t steps_published = 0;
  uint64_t wait_ms = 0;         // From first attempt to grant, summed over the blocks.
  uint64_t first_tried_ms = 0;  // When those attempts began, by HelperReport::clock_ms. Also summed.
  StepIndex newest_step = 0;
  StepIndex published_step = 0;  // The one that recent_lag_ms is about.
  // The longest of the last minute, then the longest since that one, and so on. However seldom an operator
  // looks, and however fast steps follow each other, the worst since the last look is among them.
  std::vector<EndedStall> stalls;
  MSGPACK_DEFINE(run, blocks, raw_bytes, encoded_bytes, recent_wait_ms, recent_lag_ms, steps_published,
                 wait_ms, newest_step, published_step, first_tried_ms, stalls)
};

// A run's unpublished steps, as one member of its ledger has them.
struct RunBacklog {
  RunId run;
  StepIndex published = 0;
  uint64_t complete_steps = 0;
  int64_t complete_ms = 0;          // The longest that one of those has been complete.
  int64_t lacking_ms = 0;           // If the oldest step lacks blocks: how long it has had none.
  int64_t fill_ms = 0;              // From the first block to the last, of the newest published step.
  std::optional<int64_t> quiet_ms;  // Since the last block of any step.
  bool untimed = false;  // The steps came with the ledger, at no known age. Those times may be far too short.
  MSGPACK_DEFINE(run, published, complete_steps, complete_ms, lacking_ms, fill_ms, quiet_ms, untimed)
};

// From a ledger's former member to its new ones. Times are ages, since helpers' clocks differ.
struct StepAges {
  static constexpr uint16_t kType = 70;
  struct Step {
    StepIndex index = 0;
    int64_t first_ms = 0;  // Since its first block, and its last.
    int64_t last_ms = 0;
    MSGPACK_DEFINE(index, first_ms, last_ms)
  };
  RunId run;
  std::vector<Step> steps;  // The oldest that are not published.
  int64_t fill_ms = 0;      // These two as in RunBacklog.
  std::optional<int64_t> quiet_ms;
  MSGPACK_DEFINE(run, steps, fill_ms, quiet_ms)
};

// A run's oldest unpublished step, which lacks blocks.
struct StepGap {
  StepIndex step = 0;
  int64_t lacking_ms = 0;  // As in RunBacklog.
  StepIndex newest = 0;    // Of the unpublished steps that have a block.
  MSGPACK_DEFINE(step, lacking_ms, newest)
};

// To a member of the run's ledger.
struct FindGap {
  static constexpr uint16_t kType = 71;
  using Reply = std::optional<StepGap>;
  RunId run;
  MSGPACK_DEFINE(run)
};

struct SenderState {
  Pulse last;  // With no runs, it has ended or gone to another helper.
  int64_t silent_ms = 0;
  MSGPACK_DEFINE(last, silent_ms)
};

// A Stranger that the helper has met.
struct RefusedPeer {
  std::string host;
  uint8_t wire_version = 0;
  MSGPACK_DEFINE(host, wire_version)
};

// How one shard of a store takes writes.
struct ShardHealth {
  uint32_t shard = 0;
  std::string location;      // Empty if it is not known.
  Trouble trouble;           // kStoreFull, kStoreFails or kStoreSlow, if any.
  uint32_t late_writes = 0;  // In a row, up to the last.
  MSGPACK_DEFINE(shard, location, trouble, late_writes)
};

// What should be alike on all helpers, or may have been set up wrongly.
struct HelperSetup {
  std::string release;
  std::optional<std::map<std::string, std::string>> plugins;  // Each file's digest, once they are read.
  std::string staging_on;  // The kind of file system, unless that is on a disk of its machine.
  bool stages_in_memory = false;
  MSGPACK_DEFINE(release, plugins, staging_on, stages_in_memory)
};

struct HelperReport {
  std::map<std::string, uint64_t> counters;  // Events since the helper started.
  std::map<std::string, double> gauges;      // Queue and memory now.
  std::vector<RunTraffic> runs;
  uint64_t clock_ms = 0;  // The helper's monotonic clock.
  std::vector<RunBacklog> backlogs;
  HelperId id;
  std::vector<SenderState> senders;
  std::vector<RefusedPeer> refused;
  std::vector<std::string> upkeep_waits;  // A sentence for each run whose windows or expiry must wait.
  Trouble staging;                        // Why it has no room for blocks.
  Trouble store;                          // Why its records do not get into the store.
  std::vector<ShardHealth> shards;        // Those that it has lately written packs to.
  std::vector<StepBegun> begun;           // That no writer has ended.
  HelperSetup setup;
  MSGPACK_DEFINE(counters, gauges, runs, clock_ms, backlogs, id, senders, refused, upkeep_waits, staging,
                 store, shards, begun, setup)
};

// About the helper that is asked. A token gets only what is about its user's runs.
struct GetHelperReport {
  static constexpr uint16_t kType = 66;
  using Reply = HelperReport;
  MSGPACK_DEFINE()
};

// The first two are empty if a write has just succeeded.
struct ServiceHealth {
  std::string etcd_error;
  std::string store_error;
  std::string etcd_members_error;   // Empty if all of etcd's members answer, or it takes no write anyway.
  std::vector<ShardHealth> shards;  // All that take new files, if the store has several.
  MSGPACK_DEFINE(etcd_error, store_error, etcd_members_error, shards)
};

// Answers within a few seconds.
struct CheckServices {
  static constexpr uint16_t kType = 79;
  using Reply = ServiceHealth;
  MSGPACK_DEFINE()
};

// Ends a run: it takes no more blocks, its complete steps are published, and its ledger goes to the store,
// where `salvage` finds it. Reports progress while it works, and is safe to repeat.
struct CloseRun {
  static constexpr uint16_t kType = 67;
  using Reply = NoReply;
  RunId run;
  MSGPACK_DEFINE(run)
};

// Declares a silent helper's disk lost, so that ledgers stop waiting for it. kInvalid if it is alive.
struct ForgetHelper {
  static constexpr uint16_t kType = 68;
  using Reply = NoReply;
  HelperId helper;
  MSGPACK_DEFINE(helper)
};

// Changes how many failures the pool bears, and is safe to repeat. kInvalid if it has too few domains for
// more.
struct SetFailures {
  static constexpr uint16_t kType = 78;
  using Reply = FailureSetting;
  uint32_t failures = 1;
  MSGPACK_DEFINE(failures)
};

}  // namespace tp
