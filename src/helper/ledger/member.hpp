// A helper's copy of a ledger in one epoch: an Acceptor and a CopyLife, kept on its disk.
#pragma once

#include "helper/ledger/acceptor.hpp"
#include "helper/ledger/member_events.hpp"
#include "helper/ledger/roster_log.hpp"

namespace tp {

// What events have told a member that is not on its disk.
struct MemberNotes {
  Instant wanted;
  Instant copied;
  bool suspect = false;  // The disk has failed a read since this copy was written.
  bool assembling = false;
  StepProblem problem;

  // Who else has what Member::decided() gives.
  bool recorded = false;    // The store.
  bool carried = false;     // A quorum of a later epoch's members.
  std::set<HelperId> told;  // These of its fellows.
};

class Member : public std::enable_shared_from_this<Member> {
 public:
  using Done = std::function<void(Result<>)>;
  using Discard = std::function<void(Acceptor)>;  // Frees registers that have been dropped.
  struct Listener {
    std::function<void(StepIndex)> on_change;  // Each synced vote and each advance, by the step concerned.
    std::function<void(const Handoff&)> on_handoff;
  };

  // Takes its name and limits from `part`, but none of the votes.
  Member(Journal& journal, const LedgerPart& part, Standing standing, Discard discard);

  // The one entry for events. `done` runs once the change is synced, if it must be, and otherwise at once;
  // with kConflict if the event is refused. Gives the effect on the copy's life.
  CopyEffect handle(const MemberEvent& event, Done done = nullptr);

  // The requests to its registers. `done` runs at once on a refusal, and otherwise once the votes are synced
  // or the disk has failed.
  VoteReply prepare(const Prepare& request);
  void accept(const Accept& request, std::function<void(Result<VoteReply>)> done);
  bool propose_end(StepIndex last) { return acceptor_.propose_end(last); }

  // For its publisher. It has one at a time.
  void listen(Listener listener) { listener_ = std::move(listener); }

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
  [[nodiscard]] const Epoch& latest() const { return decided() != nullptr ? *decided() : epoch(); }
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
  [[nodiscard]] const Roster& roster() const { return roster_log_.roster(); }
  [[nodiscard]] const MemberNotes& notes() const { return notes_; }

 private:
  // These take `done` if it is to wait for a write.
  CopyEffect live(const CopyEvent& event, Done& done);
  void end_with(StepIndex last, Done& done);

  void load(const LedgerPart& part, Journal::EntryId entry);
  void distrust();
  void retry_write();
  void advance(const member_event::Advanced& news);
  [[nodiscard]] VoteReply with_end(VoteReply reply) const;
  void write(std::vector<Vote> votes, Done done);
  void write_visits(std::vector<Visit> visits, RosterLog::Written done);
  void track(const LedgerPart& part, Journal::EntryId entry, bool is_loaded);
  void release_entries();

  Journal& journal_;
  Discard discard_;
  Listener listener_;
  LedgerPart name_;  // Every entry repeats it, and so the copy's life and the run's last step too.
  Standing standing_;
  Acceptor acceptor_;
  RosterLog roster_log_;
  MemberNotes notes_;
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
