#include "publish/settle.hpp"

#include "ledger/correction.hpp"
#include "ledger/parked.hpp"
#include "publish/collector.hpp"
#include "store/claims.hpp"

namespace tp {
namespace {

constexpr Duration kSecondLook = 2s;
constexpr StepIndex kMostEmptyStepsInADrain = 10'000;

// Salvage and other pools read the store alone, so holders must not keep a parked run's records waiting for
// fuller packs. A record that is lost holds up nothing: salvage names it.
Task<Result<>> flush_unpublished(Node& node, Flusher& flusher, RunRef run, std::span<const Vote> votes) {
  while (!votes.empty()) {
    const StepIndex step = votes.front().step;
    const size_t count = std::ranges::upper_bound(votes, step, {}, &Vote::step) - votes.begin();
    Collector collector(node, flusher, run->declaration, step, votes.first(count));
    const Result<Collection> collection = co_await collector.collect();
    if (!collection) co_return fail(collection.error());
    if (!collection->missing.empty() && !collection->unheard.empty()) {
      co_return fail(Code::kUnavailable, "blocks of step {} wait for helper {} to store them",
                     run->declaration.step_number(step), collection->unheard.front());
    }
    votes = votes.subspan(count);
  }
  co_return Result<>();
}

// Returns the first step that is not published. `problem` gets the reason, if that step is complete.
Task<Result<StepIndex>> publish_complete(Node& node, Assembler& assembler, RunRef run,
                                         const MergedLedger& ledger, StepProblem& problem) {
  const Declaration& declaration = run->declaration;
  StepIndex step = ledger.published;
  for (; !ledger.votes.empty() && step <= ledger.votes.back().step; ++step) {
    const std::span<const Vote> saved = votes_in_step(ledger, step);
    if (saved.size() < declaration.slots_in(step).size()) break;
    // Each step with no field due takes a manifest too. The entry keeps its settlers, so others go on.
    if (node.draining && next_due(declaration, step) - step > kMostEmptyStepsInADrain)
      co_return fail(Code::kInvalid, "its next output is too many steps away for a helper that drains");
    const std::vector<Vote> votes(saved.begin(), saved.end());
    Result<Publication> publication = co_await assembler.publish(run, step, votes);
    if (publication && publication->kind == Publication::Kind::kLostBlocks) {
      // Nobody looks again after this, and a drainer may have been passing the records on.
      co_await sleep(node.loop, kSecondLook);
      publication = co_await assembler.publish(run, step, votes);
    }
    if (!publication) co_return fail(publication.error());
    if (publication->kind == Publication::Kind::kWaiting)
      co_return fail(Code::kUnavailable, "{}", publication->problem.message);
    if (!publication->visible()) {
      problem = publication->problem;
      break;
    }
    if (publication->kind == Publication::Kind::kByThisHelper)
      node.count("step_published_from_parked_ledger");
  }
  co_return step;
}

// False if another pool has gone on with the run, and so is the one to close it.
Task<Result<bool>> close_finished(Node& node, RunEntry run) {
  const RunId& id = run.declaration.id;
  const Result<Claimable> claim =
      co_await node.in_store(Lane::kControl, claim_run, id, node.pool, run.ledger.generation);
  if (!claim && claim.error().code != Code::kConflict) co_return fail(claim.error());
  if (!claim || claim->newest.generation != run.ledger.generation) co_return false;
  run.closed = true;
  const Result<KvOutcome> outcome = co_await node.transact(replace(run));
  co_return outcome.map([](const KvOutcome& /*won_or_superseded*/) { return true; });
}

}  // namespace

Task<Result<>> settle(Node& node, Assembler& assembler, RunRef run) {
  const Declaration& declaration = run->declaration;
  const Result<bool> dropped = co_await drop_if_removed(node, *run);
  if (!dropped || *dropped) co_return dropped.map([](bool /*dropped*/) {});
  const Result<ParkedLedger> parked =
      co_await node.in_store(Lane::kControl, read_parked, declaration.id, run->ledger.generation);
  if (!parked) co_return fail(parked.error());
  const MergedLedger& ledger = parked->ledger;
  RunEntry settled = *run;
  settled.settlers.clear();
  const Result<StepIndex> step = co_await publish_complete(node, assembler, run, ledger, settled.problem);
  if (!step) co_return fail(step.error());
  const Buffers nothing;
  if (ledger.last && next_due(declaration, *step) > *ledger.last) {
    const Result<bool> marked =
        co_await node.in_store(Lane::kControl, &Store::create, layout::finished(declaration.id), nothing);
    if (!marked) co_return fail(marked.error());
    if (!run->closed) {  // Its settlers then settle it again.
      const Result<bool> closed = co_await close_finished(node, *run);
      if (!closed || *closed) co_return closed.map([](bool /*closed*/) {});
    }
  }
  const std::span<const Vote> unpublished(std::ranges::lower_bound(ledger.votes, *step, {}, &Vote::step),
                                          ledger.votes.end());
  const Result<> flushed = co_await flush_unpublished(node, assembler.flusher(), run, unpublished);
  if (!flushed) {
    if (!run->closed) co_return flushed;
    const Result<bool> doomed =
        co_await node.in_store(Lane::kControl, has_file, layout::deleting(declaration.id));
    if (!doomed.value_or(false)) co_return flushed;
  }
  // Only now: either mark tells readers, salvage and other pools that the store has all there is.
  const auto marking =
      run->closed
          ? node.in_store(Lane::kControl, mark_closed, declaration.id, Closing{parked->generation, *step})
          : node.in_store(Lane::kControl, free_run, declaration.id, run->ledger.generation);
  const Result<> marked = co_await marking;
  if (!marked) co_return marked;
  const Result<KvOutcome> outcome = co_await node.transact(replace(settled));
  co_return outcome.map([](const KvOutcome& /*won_or_superseded*/) {});
}

}  // namespace tp
