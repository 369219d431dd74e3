// What may be concluded from the members' answers. No I/O.
#pragma once

#include "format/ledger_snapshot.hpp"
#include "ledger/messages.hpp"

namespace tp {

// How many steps of a run may be open at once, counted from the oldest unpublished one. The limit is on their
// blocks, so steps in which few fields are due, or none, count for less.
uint64_t open_step_limit(const Declaration& declaration);

// One place for each member of a configuration; empty while it has not answered.
using MemberStates = std::vector<std::optional<LedgerState>>;

// True if these answers to a seal include every vote that was or can ever be chosen.
bool may_hand_over(const MemberStates& states);

// True if so many members are forgotten that the rest may know neither a step's votes nor that it is
// published.
bool lost_a_quorum(const MemberStates& states);

// The nominee of the latest turn among the answers to a seal. If the members have chosen a successor, it is
// that.
std::optional<LedgerConfig> latest_nominee(const MemberStates& states);

struct MergedLedger {
  StepIndex published = 0;
  std::vector<Vote> votes;  // By step and slot.
  std::vector<Visit> visits;
  std::optional<StepIndex> last;  // The run ends with this step.
};

// The highest ballot's vote for each block. Its `synced` says whether the answers prove it chosen.
MergedLedger merge_states(const MemberStates& states);

// True if a member has answered from the incarnation that was installed.
bool has_intact_member(const MemberStates& states);

struct EndMove {
  enum class Kind : uint8_t {
    kPropose,
    kConfirm,   // A quorum has taken `step` as a proposal, so it is to be synced.
    kEnded,     // A quorum has synced it.
    kGoesOn,    // A block has been committed to `step`, which is past the wish.
    kDisputed,  // The others' answers or a handover must decide.
  };
  Kind kind = Kind::kDisputed;
  StepIndex step = 0;
};

// What a helper that wants the run to end with `wish` does after these answers from a quorum.
EndMove next_for_end(std::span<const EndState> answers, StepIndex wish);

LedgerSnapshot to_snapshot(const MergedLedger& ledger);
MergedLedger from_snapshot(const LedgerSnapshot& snapshot);

// The votes of one step.
std::span<const Vote> votes_in_step(const MergedLedger& ledger, StepIndex step);

}  // namespace tp
