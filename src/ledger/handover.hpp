// One attempt to move a run's ledger: to new members, into the store or out of it. Any helper may drive one,
// and attempts may race: the compare-and-swap in etcd picks the one that counts.
#pragma once

#include "ledger/parked.hpp"
#include "node/node.hpp"

namespace tp {

class Handover {
 public:
  // `sealed` says that the ledger is known to be sealed already. `patience` is for each helper's answer.
  Handover(Node& node, RunRef run, bool sealed, Duration patience)
      : node_(node), run_(std::move(run)), sealed_(sealed), patience_(patience) {}

  // Succeeds if the run's entry has changed, by this attempt or another. It seals nothing unless etcd is up
  // and the ledger has somewhere to go.
  Task<Result<>> attempt(std::function<bool()> may_seal);

 private:
  Task<std::vector<Identity>> find_targets();
  Task<Result<ParkedLedger>> read_ledger();
  Task<Result<ParkedLedger>> seal_members();
  Task<Result<LedgerConfig>> install(ParkedLedger old, std::vector<Identity> targets);
  Task<Result<LedgerConfig>> park(ParkedLedger old);
  Task<Result<>> switch_to(LedgerConfig config);
  // Sends `request` to each target, and marks those that fail as unfit. True if none did.
  template <class Request>
  Task<bool> ask_targets(const std::vector<Identity>& targets, Request request, Duration patience);

  Node& node_;
  RunRef run_;
  bool sealed_;
  Duration patience_;
  std::set<Incarnation> unfit_;
};

}  // namespace tp
