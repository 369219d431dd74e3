// The helpers that a driver would make a ledger's next members: it finds them, and installs the votes on
// them.
#pragma once

#include "helper/ledger/rules.hpp"
#include "helper/node/node.hpp"

namespace tp {

class Targets {
 public:
  struct Terms {
    Duration patience{0};  // For each helper's answer.
    size_t page_votes = 0;
    size_t ballast = 0;        // Bytes that the link to each must carry within `patience`.
    bool last_resort = false;  // As in Probe.
  };

  Targets(Node& node, RunRef run, Terms terms) : node_(node), run_(std::move(run)), terms_(terms) {}

  void rule_out(Incarnation helper) { unfit_.insert(helper); }
  // Fails unless it finds a quorum that answer after a synced write.
  Task<Result<>> find();
  // True if those bear more faults than the present members.
  [[nodiscard]] bool are_better() const;
  [[nodiscard]] bool are_members_of(const Epoch& epoch) const;
  // Gives `next` an id and members, each of which has synced all of `ledger`. Those that fail are replaced.
  Task<Result<Epoch>> install(Epoch next, MergedLedger ledger);
  // The same in steps. add() is false unless each member has synced `part`, and that epoch is then of no use.
  [[nodiscard]] Epoch with_members(Epoch next) const;
  Task<bool> add(Epoch epoch, MergedLedger part);

  [[nodiscard]] size_t page_votes() const { return terms_.page_votes; }
  [[nodiscard]] Duration patience_for(size_t votes) const;

 private:
  void choose();
  std::vector<Identity> suspects_now();
  Task<bool> install_pages(const MergedLedger& ledger, const Epoch& epoch);
  // Sends `request` to each helper, and marks those that fail as unfit. True if none did.
  template <class Request>
  Task<bool> ask_all(const std::vector<Identity>& helpers, Request request, Duration patience);

  Node& node_;
  RunRef run_;
  Terms terms_;
  std::vector<Identity> found_;
  uint32_t failures_ = 1;  // The pool's setting when those were chosen.
  std::set<Incarnation> unfit_;
  std::map<std::string, int> silent_in_;  // By domain.
};

}  // namespace tp
