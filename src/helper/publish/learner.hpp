// Learns a step's decided votes. A member polls the others, because it may hold only two thirds of a full
// ledger.
#pragma once

#include "helper/ledger/member.hpp"
#include "helper/ledger/proposer.hpp"
#include "helper/ledger/rules.hpp"

namespace tp {

inline bool has_all_votes(const Member& member, const RunEntry& run, StepIndex step) {
  return member.acceptor().votes_in(step) == run.declaration.blocks_in(step);
}

class Learner {
 public:
  struct Hooks {
    std::function<bool()> is_leading;
    std::function<void(StepIndex)> on_lag;  // Some member does not know that so many steps are published.
  };

  // `position` is the member's in the run's ledger.
  Learner(Node& node, Proposer& proposer, RunRef run, const Member& member, size_t position, Hooks hooks);

  // Gives the step's full set of decided votes, if it has one and this member is the one to publish it.
  Task<std::optional<std::vector<Vote>>> learn(StepIndex step);
  // It has found another member assembling, and leaves the step to that one for a while.
  [[nodiscard]] bool defers() const { return deferring_since_.has_value(); }
  void stop_deferring() { deferring_since_.reset(); }

 private:
  [[nodiscard]] SomeBlocks sample_of_lacking(StepIndex step) const;
  Task<std::optional<std::vector<Vote>>> look_at_all(StepIndex step);
  Task<std::optional<std::vector<Vote>>> look(StepIndex step, std::optional<SomeBlocks> only);
  Task<MemberStates> poll(StepIndex step, std::optional<SomeBlocks> only);
  Task<bool> finish_votes(std::vector<Vote>& votes);
  Task<> finish_in_turn(std::vector<Vote>& votes, size_t& next, Inbox<bool> done);

  Node& node_;
  Proposer& proposer_;
  RunRef run_;
  const Member& member_;
  size_t position_;
  Hooks hooks_;
  std::optional<Instant> deferring_since_;
};

}  // namespace tp
