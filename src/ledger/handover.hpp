// One attempt to move a run's ledger: to new members, into the store or out of it. Any helper may drive one,
// and attempts may race: the compare-and-swap in etcd picks the one that counts, or else the old members do.
#pragma once

#include "ledger/election.hpp"
#include "ledger/old_merge.hpp"
#include "ledger/parked.hpp"
#include "node/node.hpp"

namespace tp {

class Handover {
 public:
  struct Terms {
    bool sealed = false;   // The ledger is known to be sealed already.
    bool idle = false;     // It is to be parked, although its run is open.
    Duration patience{0};  // For each helper's answer.
    size_t page_votes = 0;
    bool rescue = false;  // Its run is closed, but the store has not taken it. So it may go to new members.
    size_t ballast = 0;   // Bytes that the link to each new member must carry within `patience`.
    bool disk_fails = false;  // The driver's own, though it may still take writes.
  };

  Handover(Node& node, RunRef run, Terms terms, Turn& turn)
      : node_(node), run_(std::move(run)), terms_(terms), turn_(turn) {}

  // Succeeds if the run's entry has changed, by this attempt or another. It seals nothing unless etcd has
  // given it a turn and the ledger has somewhere to go.
  Task<Result<>> attempt();
  // True once it has asked etcd for the swap.
  [[nodiscard]] bool may_win() const { return may_win_; }
  // What this attempt has put in the place of the old configuration, if it has won.
  [[nodiscard]] const std::optional<LedgerConfig>& successor() const { return successor_; }

 private:
  // Empty if there is nothing to copy: etcd's entry has been corrected instead, or the turn has a nominee.
  using Reading = Result<std::optional<ParkedLedger>>;

  Task<std::vector<Identity>> find_targets();
  std::vector<Identity> suspects_now();
  Task<Result<bool>> take_turn();
  Task<Result<KvOutcome>> ask_etcd(KvTransaction transaction);
  Task<> go_on_without_etcd();
  Task<Result<>> make_offer();
  Task<bool> can_offer_again();
  void adopt(LedgerConfig nominee);
  Task<Reading> take_from_store();
  Task<Reading> take_from_members();
  CopyReader copy_reader();
  Task<MemberStates> seal_members(VotePage from);
  Task<Result<LedgerState>> read_sealed(Identity member, ConfigId config, VotePage from);
  Task<Result<LedgerConfig>> install(ParkedLedger old);
  Task<bool> install_pages(const MergedLedger& ledger, const LedgerConfig& config);
  Task<Result<LedgerConfig>> park(ParkedLedger old);
  Task<Result<>> switch_to(LedgerConfig config);
  // Sends `request` to each target, and marks those that fail as unfit. True if none did.
  template <class Request>
  Task<bool> ask_targets(const std::vector<Identity>& targets, Request request, Duration patience);
  // True if the run's entry has changed, so that this attempt cannot win.
  [[nodiscard]] bool is_overtaken() const;

  Node& node_;
  RunRef run_;
  Terms terms_;
  Turn& turn_;
  std::vector<Identity> targets_;
  bool parking_ = false;
  std::set<Incarnation> unfit_;
  std::map<std::string, int> silent_in_;  // By domain.
  bool may_win_ = false;
  std::optional<LedgerConfig> successor_;
};

}  // namespace tp
