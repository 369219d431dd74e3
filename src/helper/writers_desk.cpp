#include "helper/writers_desk.hpp"

#include "store/results.hpp"

namespace tp {
namespace {

using State = RunProgress::State;

constexpr Duration kGathering = 2ms;
constexpr Duration kStoreTime = 500ms;
constexpr Duration kCloseTime = 1s;
constexpr Duration kFollowPeriod = 1s;

bool has_ended(const RunProgress& progress, StepIndex last) {
  return progress.is_complete_through(last) && !progress.is_working_before(last + 1);
}

}  // namespace

WritersDesk::WritersDesk(Node& node, Members& members)
    : node_(node), roll_call_(node, members, [this](const RunId& id, StepIndex last) {
        if (followed_.insert(id).second) scope_.spawn(close_when_published(id, last));
      }) {
  node_.serve(this, &WritersDesk::take, Access::kAnyKey);
}

void WritersDesk::take(const CheckRun& request, const Caller& caller) {
  const Result<RunRef> run = node_.directory.run_for(request.run, caller.principal());
  if (!run && run.error().permanent()) return caller.refuse(run.error());
  if (!run) return caller.reply(RunProgress{.state = State::kAsleep});
  if (request.visit.last >= kMaxSteps) return caller.refuse({Code::kInvalid, "no run has such a step"});
  node_.count("runs_checked");
  const auto [queue, is_new] = queues_.try_emplace(request.run);
  queue->second.emplace_back(request, caller);
  if (is_new) scope_.spawn(serve(request.run));
}

Task<> WritersDesk::serve(RunId id) {
  while (!queues_.at(id).empty()) {
    co_await sleep(node_.loop, kGathering);
    const Calls calls = std::exchange(queues_.at(id), {});
    Survey survey;
    bool in_store = false;
    for (const auto& [request, caller] : calls) {
      survey.visits.push_back(request.visit);
      in_store |= request.look_in_store;
    }
    const Result<RunProgress> progress = co_await look(id, survey, in_store);
    for (const auto& [request, caller] : calls) {
      caller.reply(progress);
      if (progress && request.visit.last && has_ended(*progress, *request.visit.last))
        scope_.spawn(close_as_finished(id));
    }
  }
  queues_.erase(id);
}

Task<Result<RunProgress>> WritersDesk::look(RunId id, Survey survey, bool in_store) {
  if (in_store) {
    const auto looking = node_.in_store(Lane::kControl, has_file, layout::declaration(id));
    const std::optional<Result<bool>> declared = co_await looking.within(kStoreTime);
    if (declared && !declared->value_or(true)) co_return RunProgress{.state = State::kRemoved};
  }
  const RunRef run = node_.directory.run(id);
  if (run && run->closed) co_return RunProgress{.state = State::kClosed};
  if (!run || run->ledger.parked()) co_return RunProgress{.state = State::kAsleep};
  node_.count("roll_calls");
  co_return co_await roll_call_.take(run, std::move(survey));
}

// A failure is mended by the next call, or by close_when_published().
Task<> WritersDesk::close_as_finished(RunId id) {
  if (!closing_.insert(id).second) co_return;
  const Buffers nothing;
  const std::string mark = layout::finished(id);
  const Result<bool> marked = co_await node_.in_store(Lane::kControl, &Store::create, mark, nothing);
  if (marked) {
    const Inbox<Answer<NoReply>> closed(node_.loop);
    node_.ask(node_.self.address, CloseRun{id}, kCloseTime, closed);
    co_await closed;
  }
  closing_.erase(id);
}

// For when the writer of the last block does not ask, or gives up before the last step is published.
Task<> WritersDesk::close_when_published(RunId id, StepIndex last) {
  const Survey survey;
  for (bool ended = false;;) {
    co_await sleep(node_.loop, kFollowPeriod);
    const Result<RunProgress> progress = co_await look(id, survey, false);
    if (!progress) continue;
    if (progress->state != State::kOpen || progress->problem_is_permanent) break;
    // Not at the first sight, so that writers who ask can still hear a remark on the last step.
    if (std::exchange(ended, has_ended(*progress, last))) scope_.spawn(close_as_finished(id));
  }
  followed_.erase(id);
}

}  // namespace tp
