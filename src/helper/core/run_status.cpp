#include "helper/core/run_status.hpp"

#include "common/store/results.hpp"
#include "helper/ledger/chain.hpp"

namespace tp {
namespace {

OpenStep describe_step(const Declaration& declaration, const MergedLedger& ledger, StepIndex step) {
  const std::span<const Vote> votes = votes_in_step(ledger, step);
  OpenStep open{.step = step, .saved = static_cast<uint32_t>(votes.size())};
  if (declaration.writers > 0 && !votes.empty()) open.given_number = number_in(votes.front().digest);
  for (const Slot slot : declaration.slots_in(step)) {
    if (!std::ranges::binary_search(votes, slot, {}, &Vote::slot)) open.missing.push_back(slot);
  }
  return open;
}

}  // namespace

RunStatus describe_run(const RunEntry& run, const MemberStates& states) {
  const Declaration& declaration = run.declaration;
  const MergedLedger ledger = merge_states(states, run.ledger.quorum());
  RunStatus status{declaration, ledger.published, 0, {}};
  std::set<StepIndex> steps;
  for (const Vote& vote : ledger.votes) steps.insert(vote.step);
  status.open_step_count = steps.size();
  status.settling = run.ledger.kind == EpochKind::kClosing;
  status.closed = run.closed();
  status.sequence = run.sequence;
  status.last = ledger.last;
  if (run.ledger.parked()) {
    status.complete_steps = std::ranges::count_if(steps, [&](StepIndex step) {
      return votes_in_step(ledger, step).size() == declaration.blocks_in(step);
    });
  }
  if (steps.empty()) return status;
  steps.insert(ledger.published);
  for (const StepIndex step : steps) {
    if (status.open_steps.size() < kStepsShown)
      status.open_steps.push_back(describe_step(declaration, ledger, step));
  }
  for (const auto& state : states) {
    if (!state || state->published != ledger.published) continue;
    status.open_step_count = std::max(status.open_step_count, state->open_steps);
    if (state->problem.message.empty()) continue;
    status.open_steps.front().problem = state->problem.message;
    status.open_steps.front().at_fault = state->problem.at_fault;
  }
  return status;
}

// A hint from a backup of etcd can be behind the store.
Result<RunStatus> describe_parked(Store& store, RunEntry run) {
  const RunId& id = run.declaration.id;
  const Result<bool> deleted = is_run_deleted(store, id);
  if (!deleted) return fail(deleted.error());
  if (*deleted) return fail(Code::kNotFound, "{} is deleted", to_string(id));
  const Result<StoredRun> stored = read_run(store, id);
  if (!stored) return fail(stored.error());
  if (stored->is_removed()) return fail(stored->info.error());
  if (stored->head.number > run.ledger.number) run.ledger = stored->head;
  if (!run.ledger.parked())
    return fail(Code::kUnavailable, "its ledger has members that etcd does not name yet");
  Result<MergedLedger> parked = read_snapshot(store, id, run.ledger.snapshot);
  if (!parked && parked.error().code == Code::kNotFound)  // A newer one may have taken its place.
    return fail(Code::kUnavailable, "{}", parked.error().message);
  if (!parked) return fail(parked.error());
  // Readers have only the folder's copy.
  if (const auto copy = read_newest_snapshot(store, id); !copy && copy.error().code == Code::kCorrupt)
    return fail(copy.error());
  const Result<StepIndex> published = count_published(store, id);
  if (!published) return fail(published.error());
  LedgerState state{.published = std::max(parked->published, *published),
                    .votes = std::move(parked->votes),
                    .last = parked->last};
  if (state.published == parked->published) state.problem = std::move(parked->problem);
  return describe_run(run, MemberStates{std::move(state)});
}

}  // namespace tp
