#include "publish/settle.hpp"

#include "publish/collector.hpp"
#include "store/results.hpp"

namespace tp {

namespace {

Task<Result<bool>> flush_steps(Node& node, Flusher& flusher, RunRef run, const MergedLedger& ledger) {
  bool is_whole = true;
  for (std::span<const Vote> votes = ledger.votes; !votes.empty();) {
    const StepIndex step = votes.front().step;
    const size_t count = std::ranges::upper_bound(votes, step, {}, &Vote::step) - votes.begin();
    Collector collector(node, flusher, run->declaration, step, votes.first(count));
    const Result<Collection> collection = co_await collector.collect();
    if (!collection) co_return fail(collection.error());
    if (!collection->missing.empty() && !collection->unheard.empty()) {
      co_return fail(Code::kUnavailable, "blocks of {} wait for helper {} to store them",
                     run->declaration.step_name(step), collection->unheard.front());
    }
    // A pack may be listed before its writer has synced the folder.
    const std::string folder = layout::step_folder(run->declaration.id, step);
    const Result<> synced = co_await node.in_store(Lane::kControl, &Store::sync, folder);
    if (!synced) co_return fail(synced.error());
    if (step == ledger.published) is_whole = collection->missing.empty();
    votes = votes.subspan(count);
  }
  co_return is_whole;
}

}  // namespace

Task<Result<bool>> flush_unpublished(Node& node, Flusher& flusher, RunRef run, const MergedLedger& ledger) {
  const Result<bool> is_whole = co_await flush_steps(node, flusher, run, ledger);
  if (is_whole || !run->closed()) co_return is_whole;
  const Result<bool> doomed =
      co_await node.in_store(Lane::kControl, has_file, layout::deleting(run->declaration.id));
  co_return doomed.value_or(false) ? false : is_whole;
}

}  // namespace tp
