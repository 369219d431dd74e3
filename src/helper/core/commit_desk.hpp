// Answers senders' prepares and commits. It proposes only what other helpers have signed.
#pragma once

#include "common/async/semaphore.hpp"
#include "common/protocol/signer.hpp"
#include "helper/core/part_desk.hpp"
#include "helper/hold/presence.hpp"
#include "helper/ledger/proposer.hpp"
#include "helper/node/run_waker.hpp"
#include "helper/node/traffic.hpp"

namespace tp {

class CommitDesk {
 public:
  CommitDesk(Node& node, Proposer& proposer, const Signer& signer, RunWaker& runs, TrafficLog& traffic,
             const ForwardingNotes& forwarding_notes);

 private:
  struct Gate : Semaphore {
    using Semaphore::Semaphore;
    size_t users = 0;
  };
  template <class Request>
  using Outcomes = std::vector<Result<typename Request::Outcome>>;

  template <class Request>
  Task<> answer(Request request, Caller caller);
  Result<RunRef> admit(const RunId& id, const Principal& who);
  Task<Decisions> propose(RunRef run, const StepName& step, const std::vector<Proposal>& proposals,
                          Instant deadline);
  template <class Request>
  [[nodiscard]] Result<RunRef> screen(const Request& request, const Principal& who);
  Task<Decisions> prepare_in_turn(RunRef run, const StepName& step, const std::vector<Proposal>& proposals);
  Task<Outcomes<PrepareBlocks>> decide(const PrepareBlocks& request, RunRef run);
  Task<Outcomes<CommitBlocks>> decide(const CommitBlocks& request, RunRef run);
  Task<> confirm_holders(const StepName& step, const std::vector<Proposal>& proposals, Decisions& decisions,
                         Instant came, Instant deadline);

  Node& node_;
  Presence presence_;
  Proposer& proposer_;
  const Signer& signer_;
  RunWaker& runs_;
  TrafficLog& traffic_;
  SeatDesk seat_desk_{node_, proposer_, std::bind_front(&CommitDesk::admit, this)};
  PartDesk part_desk_{node_, presence_, std::bind_front(&CommitDesk::admit, this)};
  std::map<RunId, Gate> gates_;  // Of the runs with prepares in progress.
  Scope scope_;
};

}  // namespace tp
