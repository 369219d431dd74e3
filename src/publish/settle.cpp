#include "publish/settle.hpp"

#include "ledger/parked.hpp"

namespace tp {

Task<Result<>> settle(Node& node, Assembler& assembler, RunRef run) {
  const Declaration& declaration = run->declaration;
  const Result<ParkedLedger> parked =
      co_await node.in_store(Lane::kControl, read_parked, declaration.id, run->ledger.generation);
  if (!parked) co_return fail(parked.error());
  const MergedLedger& ledger = parked->ledger;
  RunEntry settled = *run;
  settled.settlers.clear();
  for (StepIndex step = ledger.published; !ledger.votes.empty() && step <= ledger.votes.back().step; ++step) {
    const std::span<const Vote> saved = votes_in_step(ledger, step);
    if (saved.size() < declaration.slots_in(step).size()) break;
    std::vector<Vote> votes(saved.begin(), saved.end());
    const Result<Publication> publication = co_await assembler.publish(run, step, std::move(votes));
    if (!publication) co_return fail(publication.error());
    if (publication->kind == Publication::Kind::kWaiting)
      co_return fail(Code::kUnavailable, "{}", publication->problem.message);
    if (!publication->visible()) {
      settled.problem = publication->problem;
      break;
    }
    node.count("step_published_from_parked_ledger");
  }
  if (run->closed) {
    const Buffers nothing;
    const Result<> marked =
        co_await node.in_store(Lane::kControl, &Store::put, layout::closed(declaration.id), nothing);
    if (!marked) co_return marked;
  }
  const Result<KvOutcome> outcome = co_await node.transact(replace(settled));
  co_return outcome.map([](const KvOutcome& /*won_or_superseded*/) {});
}

}  // namespace tp
