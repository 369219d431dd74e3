// A helper's copy of a ledger in one epoch: an Acceptor and a CopyLife, kept on its disk.
#pragma once

#include "common/env/journal.hpp"
#include "helper/ledger/acceptor.hpp"
#include "helper/ledger/roster_log.hpp"

namespace tp {

class Member : public std::enable_shared_from_this<Member> {
 public:
  using Done = std::function<void(Result<>)>;

  // Takes its name and limits from `part`, but none of the votes.
  Member(Journal& journal, const LedgerPart& part, Standing standing);

  // Takes in an entry that is in the journal.
  void load(const LedgerPart& part, Journal::EntryId entry);
  // Every change of its life goes through here. `done` runs once the change is synced, if it must be, and
  // otherwise at once. kConflict if the event is refused.
  CopyEffect handle(const CopyEvent& event, Done done = nullptr);

  // From now on it counts as restarted, and the promises that it has given are void.
  void distrust();

  VoteReply prepare(const Prepare& request);
  // `done` runs at once on a refusal, and otherwise once the votes are synced or the disk has failed.
  void accept(const Accept& request, std::function<void(Result<VoteReply>)> done);
  // Call it only when the manifests of the first `published` steps are durable.
  void advance(StepIndex published);
  void watch() { acceptor_.watch(); }
  bool propose_end(StepIndex last) { return acceptor_.propose_end(last); }
  // Call it only when a quorum has taken that proposal. `done` runs once the end is synced.
  void end_with(StepIndex last, Done done);
  // If its last write failed, writes its state again, which frees the entries that that has outdated.
  void retry_write();

  [[nodiscard]] LedgerState state(uint64_t most_steps) const;
  [[nodiscard]] LedgerState state(const SomeBlocks& only) const;
  [[nodiscard]] EndState end_state() const { return {synced_last_, acceptor_.last(), acceptor_.end()}; }
  [[nodiscard]] const Acceptor& acceptor() const { return acceptor_; }
  [[nodiscard]] const RunId& run() const { return name_.run; }
  [[nodiscard]] const Epoch& epoch() const { return name_.epoch; }
  [[nodiscard]] ConfigId config() const { return name_.epoch.id; }
  [[nodiscard]] const CopyLife& life() const { return name_.life; }
  [[nodiscard]] const LedgerPart& name() const { return name_; }
  // The latest that it knows to be decided, or null.
  [[nodiscard]] const Epoch* decided() const;
  // False for a tombstone, and for what a wiped member keeps of its promises.
  [[nodiscard]] bool holds_votes() const { return standing_ != Standing::kWiped && !life().is_over(); }
  [[nodiscard]] Standing standing() const { return standing_; }
  // The step with which the run ends, as far as that is synced.
  [[nodiscard]] std::optional<StepIndex> last() const { return synced_last_; }
  // True if its last write failed.
  [[nodiscard]] bool ailing() const { return ailing_; }
  // One of its entries in the journal.
  [[nodiscard]] std::optional<Journal::EntryId> any_entry() const {
    return entries_.empty() ? state_entry_ : std::optional(entries_.begin()->second);
  }

  Instant asked_to_vote;  // When a proposer last called, or a sender showed life.
  Instant copied;         // When a driver last got on with a large handover.
  bool suspect = false;   // The disk has failed a read since this copy was written.

  // Who else has what decided() gives.
  bool recorded = false;    // The store.
  bool carried = false;     // A quorum of a later epoch's members.
  std::set<HelperId> told;  // These of its fellows.

  RosterLog roster;
  // Registers that have been dropped, for the caller of handle() to free, or for `on_change`.
  std::optional<Acceptor> spent;

  // The publisher's part. It hears of each synced vote, and of each advance, by the step concerned.
  std::function<void(StepIndex)> on_change;
  std::function<void(const Handoff&)> on_handoff;
  bool assembling = false;
  StepProblem problem;

 private:
  [[nodiscard]] VoteReply with_end(VoteReply reply) const;
  void write(std::vector<Vote> votes, Done done);
  void write_visits(std::vector<Visit> visits, RosterLog::Written done);
  void track(const LedgerPart& part, Journal::EntryId entry, bool is_loaded);
  void release_entries();

  Journal& journal_;
  LedgerPart name_;  // Every entry repeats it, and so the copy's life and the run's last step too.
  Standing standing_;
  Acceptor acceptor_;
  bool ailing_ = false;
  // An entry with votes is needed until a later one is synced whose `published` is at least its key. So a
  // member never forgets a vote without remembering that its step is published.
  std::multimap<StepIndex, Journal::EntryId> entries_;
  std::optional<Journal::EntryId> state_entry_;  // The last that this process has written without votes.
  StepIndex synced_published_ = 0;
  std::optional<StepIndex> synced_last_;
  bool is_buried_ = false;  // Its tombstone is synced.
};

}  // namespace tp
