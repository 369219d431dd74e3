// Follows every vote, promise, seal and swap, and so knows what is decided before any helper does.
#pragma once

#include "checks/history.hpp"
#include "ledger/messages.hpp"

namespace tp::sim {

class LedgerChecks final : public DiskObserver {
 public:
  explicit LedgerChecks(History& history);

  void members_have_not_left(const RunEntry& run);
  // An entry of the host's that no ledger needs any more.
  [[nodiscard]] std::optional<std::string> garbage_on(const Host& host) const;
  // Call it when etcd has gone back in time.
  void on_restored();

 private:
  using Seat = std::pair<HelperId, ConfigId>;
  using Register = std::pair<StepIndex, Slot>;
  // What one helper has said and done in one configuration, over all its lives.
  struct Conduct {
    bool sealed = false;
    std::map<Register, Ballot> promised;
    std::map<Register, Ballot> voted;
    std::vector<const LedgerPart*> synced;
  };
  struct Tally {
    Digest digest;
    std::set<HelperId> synced;
  };

  Label on_write(const Site& site, const Buffer& entry) override;
  void on_synced(const Site& site, Label label) override;
  void on_reply(const Site& from, const Frame& request, const Frame& reply);
  void on_run_changed(RunEntry entry);
  void on_nominated(const Site& site, const LedgerPart& part);
  void on_won(const RunEntry& entry);
  void on_run_left(const KvChange& change);
  void member_keeps_its_word(const Site& site, const LedgerPart& part, const Vote& vote);
  void seal_shows_every_vote(const Site& site, const Conduct& conduct, const VotePage& page,
                             const LedgerState& state);
  [[nodiscard]] std::vector<LedgerPart> successors(const RunEntry& entry);
  void handover_keeps_decisions(const LedgerPart& start);
  void only_destroyed_blocks_are_lost(const RunId& run, StepIndex step, const StepProblem& problem);
  void decide(const BlockName& block, const Digest& digest);

  History& history_;
  Scheduler& scheduler_;
  std::deque<LedgerPart> parts_;  // By label.
  std::map<Seat, Conduct> conduct_;
  std::set<ConfigId> configs_;   // That have won.
  std::set<ConfigId> restored_;  // Named by etcd just before or after it went back, so perhaps out of date.
  std::map<std::pair<ConfigId, Revision>, std::set<HelperId>> nominations_;  // Synced, by turn.
  std::map<ConfigId, ConfigId> chosen_;          // By the members of the first, as their successor.
  std::map<RunId, uint64_t> newest_generation_;  // That etcd has ever had.
  std::map<std::tuple<ConfigId, BlockName, Ballot>, Tally> tallies_;
};

}  // namespace tp::sim
