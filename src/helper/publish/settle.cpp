#include "helper/publish/settle.hpp"

#include "common/store/results.hpp"
#include "common/store/run_folder.hpp"
#include "helper/hold/held_steps.hpp"
#include "helper/publish/collector.hpp"

namespace tp {

namespace {

constexpr Duration kHeldStepsPatience = 2s;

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
    const Result<> synced =
        co_await node.in_store(Lane::kControl, in_folder_of(run->declaration.id, &Store::sync), folder);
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
  const Result<bool> doomed = co_await node.in_store(
      Lane::kControl, in_folder_of(run->declaration.id, has_file), layout::deleting(run->declaration.id));
  co_return doomed.value_or(false) ? false : is_whole;
}

// Some of the records may have left with the folder, so it cannot look for them as a Collector does.
Task<Result<bool>> flush_aside(Flusher& flusher, RunRef run, const MergedLedger& ledger) {
  std::map<StepIndex, std::vector<const Vote*>> steps;
  for (const Vote& vote : ledger.votes) steps[vote.step].push_back(&vote);
  std::set<HelperId> failed;
  for (const auto& [step, votes] : steps) {
    const StepName name{run->declaration.id, step};
    for (uint32_t round = 0;; ++round) {
      const std::vector<HelperId> unheard =
          co_await flusher.flush(flusher.plan(name, votes, failed, Need::kAwaited));
      if (unheard.empty()) break;
      failed.insert(unheard.begin(), unheard.end());
      if (round < run->ledger.failures) continue;
      co_return fail(Code::kUnavailable, "blocks of {} wait for helper {} to store them",
                     run->declaration.step_name(step), unheard.front());
    }
  }
  co_return true;
}

Task<> flush_unended(Node& node, RunRef run) {
  if (run->declaration.writers == 0) co_return;
  const HeldSteps question{run->declaration.id};
  const Result<bool> finished = co_await node.in_store(Lane::kControl, in_folder_of(question.run, has_file),
                                                       layout::finished(question.run));
  if (finished.value_or(false)) co_return;
  Flusher flusher(node, 0);
  std::vector<Identity> asked;
  const Inbox<Answer<HeldSteps::Reply>> answers(node.loop);
  for (const auto& [id, helper] : node.directory.helpers()) {
    if (flusher.holder(helper.identity.incarnation) == nullptr) continue;
    node.ask(helper.identity.address, question, kHeldStepsPatience, answers, asked.size());
    asked.push_back(helper.identity);
  }
  std::vector<FlushOrder> orders;
  for (size_t awaited = asked.size(); awaited > 0; --awaited) {
    const Answer<HeldSteps::Reply> answer = co_await answers;
    for (const StepName& step : answer.result.value_or(HeldSteps::Reply()))
      orders.push_back({asked[answer.from].address, {.step = step, .to = asked[answer.from].id}});
  }
  co_await flusher.flush(std::move(orders));
}

}  // namespace tp
