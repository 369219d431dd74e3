#include "hold/store_room.hpp"

#include "hold/messages.hpp"
#include "store/results.hpp"

namespace tp {
namespace {

constexpr Duration kPatience = 1s;
constexpr Duration kWaryFor = 30s;
constexpr Duration kDrainersPatience = 30s;

}  // namespace

bool StoreRoom::has_backlog(const RunId& run) const {
  // A helper may have written its own share of the backlog, while others have not.
  if (failed_ && node_.loop.now() - *failed_ < kWaryFor) return true;
  const auto oldest = holdings_.batches().lower_bound({run, 0});
  return failed_ && oldest != holdings_.batches().end() && oldest->first.run == run &&
         std::ranges::any_of(oldest->second,
                             [this](const auto& item) { return item.second->since <= *failed_; });
}

Task<bool> StoreRoom::is_needed_before(StepName step) {
  const RunRef entry = node_.directory.run(step.run);
  if (!entry || !has_backlog(step.run)) co_return false;
  // A drainer passes on what is put off. If it cannot, it must not wait for ever for a step that is stuck.
  if (node_.draining &&
      (node_.directory.ring().size() < kCopies || node_.loop.now() - *failed_ > kDrainersPatience))
    co_return false;
  if (entry->ledger.parked() && !entry->settlers.empty()) {  // Which of them is at work may change.
    const Result<StepIndex> next = co_await node_.in_store(Lane::kControl, count_published, step.run);
    co_return !next || *next < step.step;
  }
  const Inbox<Answer<WhichStepIsNext::Reply>> answers(node_.loop);
  const WhichStepIsNext question{step.run};
  for (const Identity& member : entry->ledger.members)
    node_.ask(member.address, question, kPatience, answers);
  for (size_t awaited = entry->ledger.members.size(); awaited > 0; --awaited) {
    const Answer<WhichStepIsNext::Reply> answer = co_await answers;
    if (answer.result && *answer.result && **answer.result < step.step) co_return true;
  }
  co_return false;
}

}  // namespace tp
