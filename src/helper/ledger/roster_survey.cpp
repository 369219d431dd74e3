#include "helper/ledger/roster_survey.hpp"

namespace tp {

Task<Result<>> record_remark(Node& node, RunRef run, StepRemark remark) {
  constexpr Duration kPatience = 1s;
  if (run->ledger.parked()) co_return Result<>();
  Survey survey{.to = {run->declaration.id, run->ledger.id, {}}};
  survey.visits.push_back({.remark = std::move(remark)});
  const Inbox<Answer<RunProgress>> answers(node.loop);
  for (const Identity& member : run->ledger.members) node.ask(member.address, survey, kPatience, answers);
  size_t synced = 0;
  for (size_t awaited = run->ledger.members.size(); awaited > 0; --awaited) {
    const Answer<RunProgress> answer = co_await answers;
    if (answer.result && ++synced == run->ledger.quorum()) co_return Result<>();
  }
  co_return fail(Code::kUnavailable, "the run's ledger did not take the note of a disputed label");
}

}  // namespace tp
