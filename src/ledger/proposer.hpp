// The proposer of Paxos. Any helper plays it, for any block, so a paused member costs nothing.
#pragma once

#include "ledger/messages.hpp"
#include "node/node.hpp"

namespace tp {

struct Decision {
  enum class Kind : uint8_t {
    kBound,      // Not decided: `binding` may be committed.
    kChosen,     // The register holds binding.digest for good.
    kEmpty,      // Nothing was committed, and the caller offered nothing.
    kPublished,  // The manifest has the answer.
  };
  Kind kind = Kind::kEmpty;
  Binding binding;
  StepIndex published = 0;
};

// Its tasks retry through rival ballots and handovers until the deadline, and then fail with the last cause.
class Proposer {
 public:
  explicit Proposer(Node& node) : node_(node) {}

  // Phase 1 alone, which can save nothing. Gives kBound for `digest`, unless another was committed before:
  // that one is then driven to a decision, and is kChosen.
  Task<Result<Decision>> prepare(BlockName block, Digest digest, Instant deadline);
  // Accepts a rank's commit. Gives kChosen, perhaps with another digest, or kPublished.
  Task<Result<Decision>> commit(BlockName block, Binding binding, Holders holders, Instant deadline);
  // Decides a register that some member has a vote for, with no value of its own.
  Task<Result<Decision>> finish(BlockName block, Instant deadline);
  // The newest that any member has had.
  [[nodiscard]] int64_t members_view() const { return members_view_; }

 private:
  struct Proposal {
    BlockName block;
    std::optional<Digest> own;
    bool may_accept_own = false;
    Holders holders;
    std::optional<Binding> binding;  // Prepared, and not yet refused.
    uint64_t round = 1;
    Instant deadline;
  };
  struct Tally {
    size_t yes = 0;
    bool outbid = false;
    bool published = false;
    StepIndex published_steps = 0;
    std::optional<Vote> highest;
    Error cause{Code::kUnavailable, "the run's ledger did not answer"};
  };

  Task<Result<Decision>> drive(Proposal proposal);
  Task<Result<Decision>> try_once(Proposal& proposal, LedgerConfig config);
  Task<Result<Decision>> look_up_closed(Proposal& proposal, uint64_t generation);
  template <class Request>
  Task<Tally> poll(Proposal& proposal, const LedgerConfig& config, Request request);
  void count_reply(const VoteReply& reply, Proposal& proposal, Tally& tally);
  [[nodiscard]] LedgerConfig newest_config(const RunId& run);

  Node& node_;
  uint64_t last_serial_ = 0;
  int64_t members_view_ = 0;
  std::map<RunId, LedgerConfig> heard_;  // Newer than the directory's.
};

}  // namespace tp
