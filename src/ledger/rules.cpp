#include "ledger/rules.hpp"

#include <map>

namespace tp {
namespace {

size_t count(const MemberStates& states, Standing standing) {
  return std::ranges::count_if(states,
                               [&](const auto& state) { return state && state->standing == standing; });
}

}  // namespace

bool may_hand_over(const MemberStates& states) {
  // Intact members that are sealed meet every quorum, past and future.
  if (count(states, Standing::kIntact) + kQuorum > states.size()) return true;
  // A restarted disk may be old, so everyone must answer, and one bad disk is all that can be borne.
  if (!std::ranges::all_of(states, [](const auto& state) { return state.has_value(); })) return false;
  return count(states, Standing::kWiped) == 0 ||
         count(states, Standing::kWiped) + count(states, Standing::kForgotten) <= 1;
}

bool lost_a_quorum(const MemberStates& states) { return count(states, Standing::kForgotten) >= kQuorum; }

MergedLedger merge_states(const MemberStates& states) {
  MergedLedger merged;
  std::map<std::pair<StepIndex, Slot>, std::vector<const Vote*>> by_block;
  for (const auto& state : states) {
    if (!state) continue;
    merged.published = std::max(merged.published, state->published);
    for (const Vote& vote : state->votes) by_block[{vote.step, vote.slot}].push_back(&vote);
  }
  for (const auto& [block, votes] : by_block) {
    if (block.first < merged.published) continue;
    Vote highest = **std::ranges::max_element(votes, {}, &Vote::ballot);
    const size_t synced = std::ranges::count_if(
        votes, [&](const Vote* vote) { return vote->synced && vote->ballot == highest.ballot; });
    highest.synced = highest.ballot == kDecided || synced >= kQuorum;
    merged.votes.push_back(std::move(highest));
  }
  return merged;
}

LedgerSnapshot to_snapshot(const MergedLedger& ledger) {
  LedgerSnapshot snapshot{.published = ledger.published};
  for (const Vote& vote : ledger.votes) snapshot.blocks.push_back({vote.step, vote.slot, vote.digest});
  return snapshot;
}

MergedLedger from_snapshot(const LedgerSnapshot& snapshot) {
  MergedLedger ledger{.published = snapshot.published};
  for (const SavedBlock& block : snapshot.blocks) {
    ledger.votes.push_back({block.step, block.slot, kDecided, block.digest, {}, true});
  }
  return ledger;
}

std::span<const Vote> votes_in_step(const MergedLedger& ledger, StepIndex step) {
  const auto [first, last] = std::ranges::equal_range(ledger.votes, step, {}, &Vote::step);
  return {first, last};
}

}  // namespace tp
