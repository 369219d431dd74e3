// One member's write-once registers: the acceptor of single-decree Paxos, once for each block. No I/O.
#pragma once

#include <bitset>
#include <map>
#include <set>

#include "helper/ledger/messages.hpp"

namespace tp {

class Acceptor {
 public:
  explicit Acceptor(uint64_t window) : window_(window) {}

  VoteReply prepare(StepIndex step, std::span<const Slot> slots, const Ballot& ballot);
  // After kYes the caller must sync the votes that are not outbid, and call mark_synced(), before it replies.
  VoteReply accept(StepIndex step, std::span<const Vote> votes);
  void mark_synced(const Vote& vote);
  // Takes in votes that are on this member's disk.
  void load(const LedgerPart& part);

  // Takes no vote past step `last` any more. False if it has such a vote, or has taken a proposal before.
  bool propose_end(StepIndex last);
  // Call it only when a quorum has taken that proposal, so that no vote past it can have been chosen.
  void end_with(StepIndex last);
  void seal() { sealed_ = true; }
  // From the first call on, it notes which votes change, for VotePage::only_changes.
  void watch() { is_watched_ = true; }
  // Drops the registers of the steps before `published`. False if that is no news. Those of wide steps go to
  // `spent`, if it is given.
  bool advance(StepIndex published, std::optional<Acceptor>* spent = nullptr);
  // Frees up to `most` registers of one that is of no more use. False once none is left.
  bool shed(size_t most);
  static constexpr size_t kRegistersAtOnce = 4096;  // That may be freed in one turn of the loop.

  [[nodiscard]] bool sealed() const { return sealed_; }
  [[nodiscard]] StepIndex published() const { return published_; }
  [[nodiscard]] std::optional<StepIndex> last() const { return last_; }  // Proposed or chosen.
  [[nodiscard]] StepIndex end() const;  // Past the last step that is published or has a vote.
  [[nodiscard]] size_t votes_in(StepIndex step) const;
  [[nodiscard]] uint64_t open_steps() const { return open_steps_; }
  [[nodiscard]] std::vector<StepIndex> steps_with_votes() const;  // Ascending.
  [[nodiscard]] uint64_t vote_count() const { return vote_count_; }
  [[nodiscard]] bool has_votes() const { return vote_count_ > 0; }
  // Includes votes whose sync is in flight.
  [[nodiscard]] std::vector<Vote> votes(uint64_t most_steps) const;
  [[nodiscard]] std::vector<Vote> votes(const VotePage& page) const;
  [[nodiscard]] std::vector<Vote> votes_of(StepIndex step) const;
  // Those of `slots`, which ascend, that have no vote.
  [[nodiscard]] std::vector<Slot> lacking(StepIndex step, std::vector<Slot> slots) const;
  [[nodiscard]] const Vote* vote_at(StepIndex step, Slot slot) const;  // Or null.

 private:
  static constexpr Slot kGroupSlots = 256;

  struct Register {
    Ballot promised;
    std::optional<Vote> vote;
  };
  struct Step {
    std::map<Slot, Register> registers;
    std::map<Slot, std::bitset<kGroupSlots>> voted;  // By group. Far quicker to go through, in a wide step.
    size_t votes = 0;
    std::optional<SeatNumber> lowest;

    void note_number(const Vote& recorded);
  };

  [[nodiscard]] VoteReply screen(StepIndex step) const;
  void record(const Vote& vote);
  [[nodiscard]] std::vector<Vote> changes(const VotePage& page) const;
  void drop_steps(StepIndex from, StepIndex before, std::optional<Acceptor>* spent = nullptr);

  uint64_t window_;
  bool sealed_ = false;
  bool is_watched_ = false;
  std::set<std::pair<StepIndex, Slot>> changed_;  // Each has a vote.
  StepIndex published_ = 0;
  std::optional<StepIndex> last_;
  std::map<StepIndex, Step> steps_;
  uint64_t open_steps_ = 0;  // That have votes.
  uint64_t vote_count_ = 0;
};

}  // namespace tp
