// Each generation was made from all that the one before had chosen. So the last one that has won is the
// ledger. A later one may have won unnoticed, and have answered from its first votes, so it adds what that
// one lacks.
#include "operator/migrate/traces.hpp"

namespace tp::migrate {
namespace {

// How a generation is known to have won. A restored etcd may name one that the pool has since made anew.
enum class Proof : uint8_t { kNone, kEtcd, kMember, kRecord, kClaimedSnapshot };

struct Candidate {
  uint64_t generation = 0;
  Proof proof = Proof::kNone;
  bool is_ours = false;
  std::vector<Identity> members;  // None for a snapshot.
  std::set<HelperId> holders;
  MemberStates states;
};

Candidate candidate_of(const StoredSnapshot& stored, Proof proof, bool is_ours) {
  return {.generation = stored.generation, .proof = proof, .is_ours = is_ours, .states = {state_of(stored)}};
}

// The latest first.
std::vector<Candidate> candidates_in(const Traces& traces) {
  std::map<ConfigId, Candidate> configs;
  const auto note = [&](const OldMembers& config, Proof proof, bool is_ours) -> Candidate& {
    Candidate& candidate = configs[config.id];
    candidate.generation = config.generation;
    candidate.members = config.members;
    candidate.proof = std::max(candidate.proof, proof);
    candidate.is_ours |= is_ours;
    return candidate;
  };
  const std::optional<OldEntry>& entry = traces.entry;
  if (entry && entry->has_members() && entry->ledger.is_counted() && !entry->unrecorded)
    note(entry->ledger, Proof::kEtcd, true);
  for (const OldRecord& record : traces.store.records) {
    if (record.config.is_counted()) note(record.config, Proof::kRecord, record.is_ours);
  }
  for (const OldCopy& copy : traces.copies) {
    if (!copy.config.is_counted()) continue;
    Candidate& candidate = note(copy.config, copy.won ? Proof::kMember : Proof::kNone, true);
    if (!copy.holds_votes) continue;
    candidate.holders.insert(copy.helper);
    candidate.states.emplace_back(copy.state);
  }

  const StoreTraces& store = traces.store;
  const bool is_named = entry && !entry->has_members() && entry->ledger.generation == store.newest.generation;
  const bool has_won = store.is_claimed || store.currency != Currency::kSuperseded;
  std::vector<Candidate> all{candidate_of(store.newest,
                                          has_won    ? Proof::kClaimedSnapshot
                                          : is_named ? Proof::kEtcd
                                                     : Proof::kNone,
                                          !store.is_foreign)};
  if (store.aside) all.push_back(candidate_of(*store.aside, Proof::kNone, true));
  for (auto& [id, candidate] : configs) all.push_back(std::move(candidate));
  std::ranges::stable_sort(all, std::greater(),
                           [](const Candidate& one) { return std::pair(one.generation, one.proof); });
  return all;
}

// Goes down to the first that has won and has left a copy.
MergedLedger merge_down(std::span<const Candidate> candidates) {
  std::map<std::pair<StepIndex, Slot>, Vote> votes;
  MemberStates rest;  // All but their votes.
  for (const Candidate& candidate : candidates) {
    MergedLedger ledger = merge_states(candidate.states, kOldQuorum);
    const bool is_whole = candidate.proof != Proof::kNone && !candidate.states.empty();
    for (Vote& vote : ledger.votes) {
      const auto [place, is_new] = votes.try_emplace({vote.step, vote.slot}, vote);
      if (!is_new && is_whole && vote.synced) place->second = std::move(vote);
    }
    LedgerState& state = rest.emplace_back(LedgerState{.published = ledger.published}).value();
    state.visits = std::move(ledger.visits);
    state.last = ledger.last;
    if (is_whole) break;
  }
  for (auto& [block, vote] : votes) rest.front()->votes.push_back(std::move(vote));
  return merge_states(rest, kOldQuorum);
}

}  // namespace

Finding weigh_counted(const Traces& traces) {
  const std::vector<Candidate> all = candidates_in(traces);
  const auto is_snapshot = [](const Candidate& one) { return one.members.empty(); };
  const auto winner =
      std::ranges::find_if(all, [](const Candidate& one) { return one.proof != Proof::kNone; });
  // A parking above the winner may have let its members go.
  const auto parking = std::ranges::find_if(all.begin(), winner, is_snapshot);
  const Candidate& last = parking != winner ? *parking : *winner;
  // A pool has another name once its key has changed or its folder has moved.
  const bool follows_ours = parking != winner && winner != all.end() && !winner->holders.empty() &&
                            winner->generation + 1 == last.generation;
  if (!last.is_ours && !follows_ours) return {Finding::Kind::kForeign};
  Finding finding{.ledger = merge_down(all), .holders = last.holders};
  if (parking == winner && is_snapshot(last) && traces.store.currency != Currency::kSuperseded)
    finding.kind = Finding::Kind::kAtRest;
  for (const Identity& member : last.members) finding.members.insert(member.id);
  finding.lacks_copies = last.holders.size() + 1 < last.members.size();
  return finding;
}

}  // namespace tp::migrate
