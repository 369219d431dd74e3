// What may be concluded from the members' answers. No I/O.
#pragma once

#include "common/format/ledger_snapshot.hpp"
#include "helper/ledger/messages.hpp"

namespace tp {

// How many steps of a run may be open at once, counted from the oldest unpublished one. The limit is on their
// blocks, so steps in which few fields are due, or none, count for less.
uint64_t open_step_limit(const Declaration& declaration);

struct MergedLedger {
  StepIndex published = 0;
  std::vector<Vote> votes;  // By step and slot.
  std::vector<Visit> visits;
  std::optional<StepIndex> last;  // The run ends with this step.
  StepProblem problem;            // With step `published`.
  std::optional<Digest> latest;   // As in LedgerState.
};

// The highest ballot's vote for each block. Its `synced` says whether the answers prove it chosen.
MergedLedger merge_states(const MemberStates& states, size_t quorum);

// True if the oldest step is complete, so that the ledger needs members to publish it. Each step with no
// field due takes a manifest too, and a pool that stops does not wait for very many of those.
bool has_step_to_publish(const Declaration& declaration, StepIndex published, size_t votes_in_it,
                         bool has_votes, bool pool_stops);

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
EndMove next_for_end(std::span<const EndState> answers, StepIndex wish, size_t quorum);

LedgerSnapshot to_snapshot(const MergedLedger& ledger);
MergedLedger from_snapshot(const LedgerSnapshot& snapshot);

// The votes of one step.
std::span<const Vote> votes_in_step(const MergedLedger& ledger, StepIndex step);

}  // namespace tp
