#include "helper/stage/next_step_lane.hpp"

#include "common/protocol/admin.hpp"
#include "common/protocol/tuning.hpp"

namespace tp {

bool NextStepLane::admit(const StepName& step, uint64_t bytes, Terms terms) {
  const RunRef run = node_.directory.run(step.run);
  if (!run) return false;
  const auto next = next_.find(step.run);
  if (next == next_.end() || step.step > next->second.step || !(next->second.is_awaited || terms.may_begin)) {
    if (asking_.insert(step.run).second) scope_.spawn(ask(run));
    return false;
  }
  if (terms.is_disk_short && has_bytes_of_(step)) return false;
  std::map<StepName, uint64_t>& steps = admitted_[run->owner];
  std::erase_if(steps, [this](const auto& item) { return !has_bytes_of_(item.first); });
  uint64_t all = bytes;
  for (const auto& [other, its] : steps) all += its;
  if (!steps.empty() && all > terms.most_bytes) return false;
  steps[step] += bytes;
  node_.count("pieces_in_the_next_steps_lane");
  return true;
}

// Any one member may lag, or have missed the step's blocks.
Task<> NextStepLane::ask(RunRef run) {
  const Inbox<Answer<FindGap::Reply>> answers(node_.loop);
  const FindGap question{run->declaration.id};
  for (const Identity& member : run->ledger.members) node_.ask(member.address, question, kMostLate, answers);
  for (size_t awaited = run->ledger.members.size(); awaited > 0; --awaited) {
    const Answer<FindGap::Reply> answer = co_await answers;
    if (!answer.result || !*answer.result) continue;
    const StepGap& gap = **answer.result;
    Next& next = next_[question.run];
    if (gap.step > next.step) next = {gap.step};
    if (gap.step == next.step && (gap.lacking_ms > 0 || gap.newest > gap.step)) next.is_awaited = true;
  }
  std::erase_if(next_, [this](const auto& item) { return !node_.directory.run(item.first); });
  co_await sleep(node_.loop, kLeastLate);
  asking_.erase(question.run);
}

}  // namespace tp
