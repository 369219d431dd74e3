// One attempt to move a run's ledger: to new members, into the store or out of it. Any helper may drive one,
// and attempts may race: the compare-and-swap in etcd picks the one that counts.
#pragma once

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
  };

  Handover(Node& node, RunRef run, Terms terms) : node_(node), run_(std::move(run)), terms_(terms) {}

  // Succeeds if the run's entry has changed, by this attempt or another. It seals nothing unless etcd is up
  // and the ledger has somewhere to go.
  Task<Result<>> attempt();
  // True once it has asked etcd for the swap.
  [[nodiscard]] bool may_win() const { return may_win_; }
  // What this attempt has put in the place of the old configuration, if it has won.
  [[nodiscard]] const std::optional<LedgerConfig>& successor() const { return successor_; }

 private:
  // Empty if etcd's entry was out of date, and has been corrected instead.
  using Reading = Result<std::optional<ParkedLedger>>;

  Task<std::vector<Identity>> find_targets();
  std::vector<Identity> suspects_now();
  Task<Reading> take_from_store();
  Task<Reading> take_from_members();
  Task<MemberStates> seal_members();
  Task<Result<LedgerState>> read_sealed(Identity member);
  Task<Result<LedgerConfig>> install(ParkedLedger old, std::vector<Identity> targets);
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
  std::set<Incarnation> unfit_;
  std::map<std::string, int> silent_in_;  // By domain.
  bool may_win_ = false;
  std::optional<LedgerConfig> successor_;
};

}  // namespace tp
