#include "helper/publish/settle.hpp"

#include "common/async/side_by_side.hpp"
#include "common/store/results.hpp"
#include "common/store/run_folder.hpp"
#include "helper/hold/held_steps.hpp"
#include "helper/publish/collector.hpp"

namespace tp {

namespace {

constexpr size_t kStepsAtOnce = 8;
constexpr Duration kHeldStepsPatience = 2s;

// Where the pool next has the ledger, nobody may remember the holders of a record that is lost.
Task<Result<bool>> flush_step(Node& node, Flusher& flusher, RunRef run, std::span<Vote> votes) {
  const StepIndex step = votes.front().step;
  Collector collector(node, flusher, run->declaration, step, votes);
  const Result<Collection> collection = co_await collector.collect();
  if (!collection) co_return fail(collection.error());
  const bool has_all = collection->missing.empty();
  if (!has_all && !collection->unheard.empty()) {
    co_return fail(Code::kUnavailable, "blocks of {} wait for helper {} to store them",
                   run->declaration.step_name(step), collection->unheard.front());
  }
  for (Vote& vote : votes) {
    if (std::ranges::binary_search(collection->missing, vote.slot)) vote.holders.clear();
  }
  co_return has_all;
}

Task<Result<bool>> flush_steps(Node& node, Flusher& flusher, RunRef run, MergedLedger& ledger,
                               StepIndex& most_settled) {
  std::vector<std::span<Vote>> steps;
  for (std::span<Vote> votes = ledger.votes; !votes.empty(); votes = votes.subspan(steps.back().size()))
    steps.emplace_back(votes.begin(), std::ranges::upper_bound(votes, votes.front().step, {}, &Vote::step));
  Result<bool> is_whole = true;
  StepIndex settled = 0;
  const auto settle = [&](size_t index) -> Task<> {
    if (!is_whole) co_return;
    const Result<bool> has_all = co_await flush_step(node, flusher, run, steps[index]);
    if (is_whole && (!has_all || steps[index].front().step == ledger.published)) is_whole = has_all;
    if (!has_all || ++settled <= most_settled) co_return;
    most_settled = settled;
    node.count("steps_settled");
  };
  co_await side_by_side(node.loop, steps.size(), kStepsAtOnce, settle);
  co_return is_whole;
}

}  // namespace

Task<Result<bool>> flush_unpublished(Node& node, Flusher& flusher, RunRef run, MergedLedger& ledger,
                                     StepIndex& most_settled) {
  const Result<bool> is_whole = co_await flush_steps(node, flusher, run, ledger, most_settled);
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
      const Flushed flushed = co_await flusher.flush(flusher.plan(name, votes, failed, Need::kAwaited));
      const std::vector<HelperId>& unheard = flushed.unheard;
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
