#include "helper/writers_desk.hpp"

#include "store/results.hpp"

namespace tp {
namespace {

using State = RunProgress::State;

constexpr Duration kGathering = 2ms;
constexpr Duration kStoreTime = 500ms;
constexpr Duration kCloseTime = 1s;
constexpr Duration kFollowPeriod = 1s;

bool has_ended(const RunProgress& progress) {
  return progress.last && progress.is_complete_through(*progress.last) &&
         !progress.is_working_before(*progress.last + 1);
}

// Of a run that has no ledger in this pool.
Result<State> read_state(Store& store, const RunId& id, const Principal& who) {
  const Result<RunInfo> info = read_run_info(store, id);
  if (!info && info.error().code == Code::kNotFound) return State::kRemoved;
  if (!info) return fail(Code::kUnavailable, "{}", info.error().message);
  if (const Result<> allowed = check_owner(id.name, info->owner, who); !allowed) return fail(allowed.error());
  // In this order, since the marks are made in the other.
  const Result<bool> closed = has_file(store, layout::closed(id));
  const Result<bool> finished = closed.and_then([&](bool) { return has_file(store, layout::finished(id)); });
  if (!finished) return fail(Code::kUnavailable, "{}", finished.error().message);
  if (*finished) return State::kFinished;
  return *closed ? State::kClosed : State::kAsleep;
}

}  // namespace

WritersDesk::WritersDesk(Node& node, Members& members)
    : node_(node), members_(members), roll_call_(node, members) {
  node_.serve(this, &WritersDesk::take, Access::kAnyKey);
  roll_call_.on_end = std::bind_front(&WritersDesk::follow, this);
  members_.observe(std::bind_front(&WritersDesk::follow, this));
  node_.directory.observe([this] {
    for (const RunId& run : node_.directory.changed_runs()) follow(run);
  });
}

void WritersDesk::take(const CheckRun& request, const Caller& caller) {
  const Result<RunRef> run = node_.directory.run_for(request.run, caller.principal());
  if (!run && run.error().permanent()) return caller.refuse(run.error());
  if (!run && (request.look_in_store || request.visit.last))
    return scope_.spawn(answer_from_store(request.run, caller));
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
      if (progress && progress->state == State::kClosed && request.visit.last) {
        scope_.spawn(answer_from_store(id, caller));
        continue;
      }
      caller.reply(progress);
    }
    if (progress && has_ended(*progress)) scope_.spawn(close_as_finished(id));
  }
  queues_.erase(id);
}

Task<> WritersDesk::answer_from_store(RunId id, Caller caller) {
  const Result<State> state = co_await node_.in_store(Lane::kControl, read_state, id, caller.principal());
  const RunRef run = node_.directory.run(id);
  const bool is_closing = state == State::kAsleep && run && run->closed;
  caller.reply(
      state.map([&](State found) { return RunProgress{.state = is_closing ? State::kClosed : found}; }));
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

bool WritersDesk::knows_end(const RunId& id) const {
  const RunRef run = node_.directory.run(id);
  const std::shared_ptr<Member> member = run && !run->closed ? members_.find(id, run->ledger.id) : nullptr;
  return member && member->last();
}

void WritersDesk::follow(const RunId& id) {
  if (knows_end(id) && followed_.insert(id).second) scope_.spawn(close_when_published(id));
}

// For when the writer of the last block does not ask, or gives up before the last step is published. Each
// member does this for as long as it is one. For a parked ledger, settle() does.
Task<> WritersDesk::close_when_published(RunId id) {
  const Survey survey;
  for (bool ended = false; knows_end(id);) {
    co_await sleep(node_.loop, kFollowPeriod);
    const Result<RunProgress> progress = co_await look(id, survey, false);
    // Not at the first sight, so that writers who ask can still hear a remark on the last step.
    if (progress && std::exchange(ended, has_ended(*progress))) scope_.spawn(close_as_finished(id));
  }
  followed_.erase(id);
}

}  // namespace tp
