#include "helper/ledger/roster_survey.hpp"

#include "helper/ledger/ask_members.hpp"

namespace tp {

Task<Result<>> record_remark(Node& node, RunRef run, StepRemark remark) {
  constexpr Duration kPatience = 1s;
  if (run->ledger.parked()) co_return Result<>();
  Survey survey;
  survey.visits.push_back({.remark = std::move(remark)});
  const auto answers = ask_members(node, run->declaration.id, run->ledger, std::move(survey), kPatience);
  size_t synced = 0;
  for (size_t awaited = run->ledger.members.size(); awaited > 0; --awaited) {
    const Answer<RunProgress> answer = co_await answers;
    if (answer.result && ++synced == run->ledger.quorum()) co_return Result<>();
  }
  co_return fail(Code::kUnavailable, "the run's ledger did not take the note of a disputed label");
}

}  // namespace tp
