// A helper's copy of one ledger in one configuration: an Acceptor, kept on its disk.
#pragma once

#include "env/journal.hpp"
#include "ledger/acceptor.hpp"
#include "ledger/old_rules.hpp"
#include "ledger/roster_log.hpp"

namespace tp {

class Member : public std::enable_shared_from_this<Member> {
 public:
  // Takes its name and limits from `part`, but none of the votes.
  Member(Journal& journal, const LedgerPart& part, Standing standing);

  // Notes on its disk that its configuration has won.
  void confirm(const LedgerConfig& config);
  // Takes in an entry that is in the journal.
  void load(const LedgerPart& part, Journal::EntryId entry);
  VoteReply prepare(const Prepare& request);
  // `done` runs at once on a refusal, and otherwise once the votes are synced or the disk has failed.
  void accept(const Accept& request, std::function<void(Result<VoteReply>)> done);
  // It then refuses votes, and the nominees of turns before `turn`.
  void seal(Revision turn = 0);
  // These two run `done` at once on a refusal, and otherwise once they are synced.
  void nominate(const Nominee& nominee, std::function<void(Result<>)> done);
  void pledge(ConfigId after, std::function<void(Result<>)> done);
  // Call it only when the manifests of the first `published` steps are durable.
  void advance(StepIndex published);
  bool propose_end(StepIndex last) { return acceptor_.propose_end(last); }
  // Call it only when a quorum has taken that proposal. `done` runs once the end is synced.
  void end_with(StepIndex last, std::function<void(Result<>)> done);
  // If its last write failed, writes again how many steps are published, which frees their entries.
  void retry_write();
  // Frees its journal entries. Call it only on proof that its votes are not needed.
  void discard();

  [[nodiscard]] LedgerState state(uint64_t most_steps) const;
  [[nodiscard]] LedgerState state(const SomeBlocks& only) const;
  [[nodiscard]] EndState end_state() const { return {synced_last_, acceptor_.last(), acceptor_.end()}; }
  [[nodiscard]] const Acceptor& acceptor() const { return acceptor_; }
  [[nodiscard]] const RunId& run() const { return name_.run; }
  [[nodiscard]] ConfigId config() const { return name_.config; }
  [[nodiscard]] const LedgerPart& name() const { return name_; }
  // False for a mere note of where a ledger has gone, which a former member keeps until the store has it.
  [[nodiscard]] bool holds_votes() const { return name_.window > 0; }
  [[nodiscard]] Standing standing() const { return standing_; }
  // The step with which the run ends, as far as that is synced.
  [[nodiscard]] std::optional<StepIndex> last() const { return synced_last_; }
  // Of the entries that it has loaded.
  [[nodiscard]] JournalSpot spot() const { return spot_.written > 0 ? spot_ : JournalSpot{first_entry_}; }
  // True if its last write failed.
  [[nodiscard]] bool ailing() const { return ailing_; }
  // One of its entries in the journal.
  [[nodiscard]] std::optional<Journal::EntryId> any_entry() const {
    return entries_.empty() ? std::nullopt : std::optional(entries_.begin()->second);
  }

  Instant asked_to_vote;  // When a proposer last called, or a sender showed life.
  Instant copied;         // When a driver last got on with a large handover.

  bool recorded = false;  // The store has a record of its generation.
  bool suspect = false;   // The disk has failed a read since this copy was written.

  RosterLog roster;

  // The publisher's part. It hears of each synced vote, and of each advance, by the step concerned.
  std::function<void(StepIndex)> on_change;
  std::function<void(const Handoff&)> on_handoff;
  bool assembling = false;
  StepProblem problem;

 private:
  void describe(const LedgerConfig& config);
  [[nodiscard]] VoteReply with_end(VoteReply reply) const;
  void write(std::vector<Vote> votes, std::function<void(Result<>)> done);
  void write_visits(std::vector<Visit> visits, RosterLog::Written done);
  void track(const LedgerPart& part, Journal::EntryId entry);

  Journal& journal_;
  LedgerPart name_;  // Every entry repeats it, and so the run's last step too.
  Standing standing_;
  Acceptor acceptor_;
  Revision latest_turn_ = 0;
  Journal::EntryId first_entry_ = UINT64_MAX;
  JournalSpot spot_;
  bool ailing_ = false;
  bool discarded_ = false;
  // Each entry is needed until a later one is synced whose `published` is at least its key. So a member never
  // forgets a vote without remembering that its step is published.
  std::multimap<StepIndex, Journal::EntryId> entries_;
  StepIndex synced_published_ = 0;
  std::optional<StepIndex> synced_last_;
};

}  // namespace tp
