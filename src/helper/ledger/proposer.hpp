// The proposer of Paxos, for some blocks of one step at a time. Any helper plays it, so a paused member costs
// nothing.
#pragma once

#include "helper/ledger/messages.hpp"
#include "helper/node/node.hpp"

namespace tp {

// With `own` alone it runs phase 1, which can save nothing: kBound, unless another digest was committed
// before, which is then driven to a decision. With `is_committed` it gives kChosen, perhaps with another
// digest. With neither it decides a register that some member has a vote for.
struct Proposal {
  Slot slot = 0;
  std::optional<Digest> own;
  bool is_committed = false;
  Holders holders;
  std::optional<Binding> binding;  // Prepared, and not yet refused.
};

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
  Holders holders;  // Of a vote that has just been chosen.
};

using Decisions = std::vector<Result<Decision>>;

class Proposer {
 public:
  explicit Proposer(Node& node) : node_(node) {}

  // Each slot once. It retries through rival ballots and handovers until the deadline, and then gives
  // kTimeout with the last cause. kUnavailable: the members say that the step is too far ahead, or past the
  // run's end. A commit gets kClosed once that end is durable. kConflict: a new ending has the index of the
  // run's last step, and a later number.
  Task<Decisions> propose(StepName step, std::vector<Proposal> proposals, Instant deadline);
  Task<Result<Decision>> finish(BlockName block, Instant deadline);

  // The newest that any member has had.
  [[nodiscard]] int64_t members_view() const { return members_view_; }

 private:
  struct Open {
    Proposal proposal;
    size_t position = 0;
    Holders holders;  // Of the digest in its binding.
    size_t yes = 0;   // In the last poll.
    std::optional<Vote> highest;
  };
  struct Batch {
    StepName step;
    Instant deadline;
    std::map<Slot, Open> open;
    Decisions decisions;
    uint64_t round = 1;
    // Of the proposals, while the ballots are named after it. Those may be bound to no other digests.
    std::optional<Digest> hash;
    StepIndex published = 0;
    bool is_last = false;  // These two from the answers to the last prepare.
    std::optional<SeatNumber> lowest;
    Error cause{Code::kTimeout, "the run's ledger did not answer"};

    void settle(Slot slot, Result<Decision> decision);
    void settle_all(const Result<Decision>& decision);
    // From all the votes that a closed run has for these blocks.
    void settle_closed(std::span<const Vote> votes);
  };
  struct Tally {
    size_t too_far = 0;
    bool is_past_the_end = false;
    size_t ended = 0;
    bool outbid = false;
    uint64_t next_round = 0;  // At least, if it is outbid.
  };

  Ballot next_ballot(const Batch& batch);
  Task<> prepare(Batch& batch, Epoch config);
  Task<> refuse_later_numbers(Batch& batch, SeatNumber lowest, std::vector<Slot> empty);
  Task<> accept(Batch& batch, Epoch config);
  Task<> look_up_closing(Batch& batch, Epoch epoch);
  Task<> look_up_closed(Batch& batch, uint64_t snapshot);
  template <class Request>
  Task<> poll(Batch& batch, const Epoch& config, Request request, const std::vector<Slot>& slots);
  void count_reply(const VoteReply& reply, Batch& batch, const std::vector<Slot>& slots, Tally& tally);
  [[nodiscard]] Epoch newest_config(const RunId& run) const;

  Node& node_;
  uint64_t last_serial_ = 0;
  int64_t members_view_ = 0;
};

}  // namespace tp
