// One attempt to decide the successor of a run's epoch: new members, or the store. Any helper may drive one,
// and attempts may race or be abandoned at any point. The epoch's judge picks the one that counts.
#pragma once

#include "helper/ledger/early_copy.hpp"
#include "helper/ledger/judges.hpp"
#include "helper/ledger/members.hpp"
#include "helper/ledger/targets.hpp"

namespace tp {

enum class Aim : uint8_t {
  kBetterMembers,  // Only if there are some, or one of the present ones must go.
  kMembers,
  kClose,  // Members that close it.
  kRest,   // The store, since the run is idle or closing. But members, if it has a step to publish.
  kStop,   // The same, since the pool stops.
};

// What a driver keeps from one attempt to the next, or two could undo each other's work for ever.
struct Bid {
  uint64_t from = 0;  // The epoch's number.
  uint64_t round = 1;
  int failed_copies = 0;         // Before the seal.
  std::optional<Epoch> offered;  // Installed in full, or with a durable snapshot.
  std::set<size_t> drained;      // The positions of the members of which the store says so.
  StepIndex settled = 0;         // The most steps whose records an attempt has seen stored.
  // Those whose answers came before a reading of the store that showed no later epoch.
  std::vector<std::pair<Incarnation, Standing>> proved_for;
};

class Handover {
 public:
  // Has the records of these votes stored. False if some of the oldest step's are proved lost.
  using Flush = std::function<Task<Result<bool>>(RunRef, MergedLedger&, bool is_folder_away)>;
  struct Terms {
    Aim aim = Aim::kMembers;
    Targets::Terms targets;
    bool disk_fails = false;  // The driver's own, though it may still take writes.
    bool is_new = false;      // The driver has just declared the run, so the store has nothing else of it.
  };

  Handover(Node& node, Members& members, RunRef run, Terms terms, Flush flush, Bid& bid);

  // Succeeds once this helper knows of a later epoch, by this attempt or another. Unless it aims for the
  // store, it seals nothing until the ledger has somewhere to go.
  Task<Result<>> attempt();
  // True if too few members have answered with their disks. The store may know why.
  [[nodiscard]] bool is_in_doubt() const { return is_in_doubt_; }
  // True if too many are wiped or unlisted, so that a wiped one is of no use.
  [[nodiscard]] bool awaits_operator() const { return awaits_operator_; }

 private:
  [[nodiscard]] bool aims_for_store() const;
  [[nodiscard]] bool closes() const;
  [[nodiscard]] bool is_overtaken() const;
  Task<Result<>> find_targets();
  [[nodiscard]] Epoch successor(EpochKind kind, bool quorum_is_lost) const;
  Task<Result<>> copy_chosen_votes();
  Task<Result<Epoch>> install(Epoch next, MergedLedger ledger);
  Task<Result<bool>> widen(const Sealed& sealed);
  [[nodiscard]] Error why_it_waits(const Sealed& sealed);
  Task<Result<>> prove_head(const Sealed& sealed);
  Task<Result<Epoch>> make_offer(const Sealed& sealed);
  Task<Result<MergedLedger>> read_ledger(const Sealed& sealed);
  Task<Result<bool>> settle(MergedLedger& ledger);
  Task<Result<Epoch>> put_away(Epoch next, MergedLedger ledger);
  Task<Result<>> conclude(Epoch next, bool is_passed_on);

  Node& node_;
  Members& members_;
  RunRef run_;
  const RunId& id_;
  const Epoch& from_;
  Terms terms_;
  Flush flush_;
  Bid& bid_;
  Targets targets_;
  std::optional<EarlyCopy> early_;
  bool is_in_doubt_ = false;
  bool awaits_operator_ = false;
};

}  // namespace tp
