// Follows every vote, promise and seal, and so knows which blocks are decided before any helper does.
#pragma once

#include "checks/data_checks.hpp"
#include "checks/epoch_checks.hpp"

namespace tp::sim {

class LedgerChecks final : public DiskObserver {
 public:
  LedgerChecks(History& history, const DataChecks& data);

  // Call it before its folder is deleted.
  void on_drained(const Host& host);
  // An entry of the host's that no ledger needs any more.
  [[nodiscard]] std::optional<std::string> garbage_on(const Host& host) const;

 private:
  using Register = std::pair<StepIndex, Slot>;
  // What one helper has said and done in one epoch, over all its lives.
  struct Conduct {
    std::optional<size_t> dropped_in;  // The life in which it let its tombstone go.
    bool sealed = false;
    std::map<Register, Ballot> promised;
    std::map<Register, Ballot> voted;
    std::map<Register, Ballot> copied;  // As it has told a driver before the seal.
    std::vector<Label> synced;
    std::vector<Label> installs;  // Of those.
    bool knew_at_drain = false;   // Its disk then had a readable entry.
  };
  struct Written {
    LedgerPart part;
    size_t life = 0;
  };
  struct Tally {
    Digest digest;
    std::set<HelperId> synced;
  };

  Label on_write(const Site& site, const Buffer& entry) override;
  void on_synced(const Site& site, Label label) override;
  void on_released(const Site& site, Label label) override;
  void members_have_not_left(const RunId& run);
  void on_reply(const Site& from, const Frame& request, const Frame& reply);
  void on_epoch(const RunId& run, const Epoch& next);
  void member_keeps_its_word(const Site& site, const LedgerPart& part, const Vote& vote);
  void seal_shows_every_vote(const Site& site, const Conduct& conduct, const VotePage& page,
                             const LedgerState& state);
  [[nodiscard]] std::vector<LedgerPart> starts_of(const RunId& run, const Epoch& epoch);
  void parked_run_is_free(const RunId& run);
  void handover_keeps_decisions(const LedgerPart& start);
  void only_destroyed_blocks_are_lost(const RunId& run, StepIndex step, const StepProblem& problem);
  void decide(const BlockName& block, const Digest& digest);

  History& history_;
  Scheduler& scheduler_;
  const DataChecks& data_;
  EpochChecks epochs_{history_};
  std::deque<Written> written_;  // By label.
  std::map<Seat, Conduct> conduct_;
  std::map<std::tuple<ConfigId, BlockName, Ballot>, Tally> tallies_;
};

}  // namespace tp::sim
