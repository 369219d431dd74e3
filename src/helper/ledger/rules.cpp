#include "helper/ledger/rules.hpp"

#include <algorithm>
#include <bit>
#include <set>
#include <utility>

#include "helper/ledger/roster.hpp"

namespace tp {
namespace {

// Such a vote has lost its race with the end. But the last release saved blocks past a run's end.
void drop_votes_past_the_end(MergedLedger& ledger) {
  if (!ledger.last) return;
  const auto past = std::ranges::upper_bound(ledger.votes, *ledger.last, {}, &Vote::step);
  if (std::ranges::any_of(past, ledger.votes.end(), &Vote::synced)) {
    ledger.last.reset();
  } else {
    ledger.votes.erase(past, ledger.votes.end());
  }
}

}  // namespace

uint64_t open_step_limit(const Declaration& declaration) {
  constexpr uint64_t kMostRegisters = uint64_t{1} << 19;
  constexpr uint64_t kMostOutputs = 100'000;
  if (declaration.writers > 0) return std::min(kMostRegisters / declaration.writers, kMostOutputs);
  const auto fits = [&](uint64_t steps) {
    uint64_t blocks = 0;
    for (const FieldSpec& field : declaration.fields)
      blocks += (field.is_static ? 1 : (steps + field.every - 1) / field.every) * field.blocks;
    return blocks <= kMostRegisters;
  };
  const auto rarity = [](const FieldSpec& field) { return std::pair(field.is_static, field.every); };
  const uint64_t stride = std::ranges::min_element(declaration.fields, {}, rarity)->every;
  uint64_t outputs = 2;
  for (uint64_t more = std::bit_floor(kMostOutputs); more > 0; more /= 2) {
    if (outputs + more <= kMostOutputs && fits((outputs + more) * stride)) outputs += more;
  }
  return outputs * stride;
}

bool has_step_to_publish(const Declaration& declaration, StepIndex published, size_t votes_in_it,
                         bool has_votes, bool pool_stops) {
  constexpr StepIndex kMostEmptyStepsInAStop = 10'000;
  if (pool_stops && next_due(declaration, published) - published > kMostEmptyStepsInAStop) return false;
  return has_votes && votes_in_it == declaration.blocks_in(published);
}

MergedLedger merge_states(const MemberStates& states, size_t quorum) {
  MergedLedger merged;
  Roster roster;
  std::vector<std::span<const Vote>> unread;
  for (const auto& state : states) {
    if (!state) continue;
    merged.published = std::max(merged.published, state->published);
    merged.last = std::max(merged.last, state->last);
    unread.emplace_back(state->votes);
    merged.votes.reserve(state->votes.size());
    for (const Visit& visit : state->visits) roster.note(visit);
  }
  merged.visits = roster.visits();
  for (const auto& state : states) {
    if (state && state->published == merged.published && state->problem.rests)
      merged.problem = state->problem;
    if (state && state->published == merged.published && state->latest) merged.latest = state->latest;
  }
  const auto next_block = [](std::span<const Vote> rest) { return std::pair(rest[0].step, rest[0].slot); };
  for (std::vector<const Vote*> votes;; votes.clear()) {
    std::erase_if(unread, [](std::span<const Vote> rest) { return rest.empty(); });
    if (unread.empty()) break;
    const auto block = next_block(std::ranges::min(unread, {}, next_block));
    for (std::span<const Vote>& rest : unread) {
      if (next_block(rest) != block) continue;
      votes.push_back(rest.data());
      rest = rest.subspan(1);
    }
    if (block.first < merged.published) continue;
    Vote highest = **std::ranges::max_element(votes, {}, &Vote::ballot);
    const size_t synced = std::ranges::count_if(
        votes, [&](const Vote* vote) { return vote->synced && vote->ballot == highest.ballot; });
    highest.synced = highest.ballot == kDecided || synced >= quorum;
    merged.votes.push_back(std::move(highest));
  }
  drop_votes_past_the_end(merged);
  return merged;
}

EndMove next_for_end(std::span<const EndState> answers, StepIndex wish, size_t quorum) {
  using Kind = EndMove::Kind;
  const auto has_quorum = [&](std::optional<StepIndex> step, auto field) {
    return std::cmp_greater_equal(std::ranges::count(answers, step, field), quorum);
  };
  std::set<StepIndex> proposed;
  for (const EndState& answer : answers) {
    if (answer.last)
      return {has_quorum(answer.last, &EndState::last) ? Kind::kEnded : Kind::kConfirm, *answer.last};
    if (answer.proposed) proposed.insert(*answer.proposed);
  }
  for (const StepIndex step : proposed) {
    if (has_quorum(step, &EndState::proposed)) return {Kind::kConfirm, step};
  }
  const StepIndex last = proposed.empty() ? wish : *proposed.begin();
  const auto is_past = [](StepIndex step) { return [=](const EndState& one) { return one.end > step + 1; }; };
  if (proposed.size() <= 1 && std::ranges::none_of(answers, is_past(last))) return {Kind::kPropose, last};
  // A proposal may yet win against a vote that no quorum has.
  const size_t witnesses = std::ranges::count_if(answers, is_past(wish));
  if (witnesses < (proposed.empty() ? 1 : quorum)) return {Kind::kDisputed};
  return {Kind::kGoesOn, std::ranges::max(answers, {}, &EndState::end).end - 1};
}

LedgerSnapshot to_snapshot(const MergedLedger& ledger) {
  LedgerSnapshot snapshot{
      .published = ledger.published, .visits = ledger.visits, .last = ledger.last, .problem = ledger.problem};
  for (const Vote& vote : ledger.votes) {
    SavedBlock& block = snapshot.blocks.emplace_back(SavedBlock{vote.step, vote.slot, vote.digest});
    for (const Incarnation holder : vote.holders) block.holders.push_back(static_cast<uint64_t>(holder));
  }
  return snapshot;
}

MergedLedger from_snapshot(const LedgerSnapshot& snapshot) {
  MergedLedger ledger{.published = snapshot.published,
                      .visits = snapshot.visits,
                      .last = snapshot.last,
                      .problem = snapshot.problem};
  // Older snapshots have it only in a visit.
  for (const Visit& visit : snapshot.visits) ledger.last = std::max(ledger.last, visit.last);
  for (const SavedBlock& block : snapshot.blocks) {
    ledger.votes.push_back({block.step, block.slot, kDecided, block.digest, {}, true});
    for (const uint64_t holder : block.holders) ledger.votes.back().holders.push_back(Incarnation{holder});
  }
  drop_votes_past_the_end(ledger);
  return ledger;
}

std::span<const Vote> votes_in_step(const MergedLedger& ledger, StepIndex step) {
  const auto [first, last] = std::ranges::equal_range(ledger.votes, step, {}, &Vote::step);
  return {first, last};
}

}  // namespace tp
