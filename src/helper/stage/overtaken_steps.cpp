#include "helper/stage/overtaken_steps.hpp"

#include "common/protocol/admin.hpp"
#include "common/usage/account.hpp"

namespace tp {
namespace {

constexpr Duration kBetweenGapQuestions = 500ms;

}  // namespace

bool OvertakenSteps::has(const StepName& step) {
  if (const auto known = newest_.find(step.run); known != newest_.end() && step.step < known->second)
    return true;
  if (const RunRef run = node_.directory.run(step.run); run && asking_.insert(step.run).second)
    scope_.spawn(ask(run, step.run));
  return false;
}

// Any one member may have missed the newest step.
Task<> OvertakenSteps::ask(RunRef run, RunId id) {
  const Inbox<Answer<FindGap::Reply>> answers(node_.loop);
  const FindGap question{id};
  for (const Identity& member : run->ledger.members)
    node_.ask(member.address, question, kReportPeriod, answers);
  for (size_t awaited = run->ledger.members.size(); awaited > 0; --awaited) {
    const Answer<FindGap::Reply> answer = co_await answers;
    if (answer.result) newest_[id] = std::max(newest_[id], answer.result->value_or(StepGap()).newest);
  }
  std::erase_if(newest_, [this](const auto& item) { return !node_.directory.run(item.first); });
  co_await sleep(node_.loop, kBetweenGapQuestions);
  asking_.erase(id);
}

}  // namespace tp
