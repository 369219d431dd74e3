#include "helper/writers_desk.hpp"

#include "helper/news.hpp"
#include "store/results.hpp"

namespace tp {
namespace {

using State = RunProgress::State;

constexpr Duration kGathering = 2ms;
constexpr Duration kLookUpTime = 500ms;
constexpr Duration kStoreRest = 10s;
constexpr Duration kFinishTime = 1s;
constexpr Duration kFollowPeriod = 1s;
constexpr size_t kMostNews = 16384;

bool has_ended(const RunProgress& progress) {
  return progress.last && progress.is_complete_through(*progress.last) &&
         !progress.is_working_before(*progress.last + 1);
}

// Past the last published step, which most likely is the one that the asker names.
Result<StepIndex> read_end(Store& store, const RunId& id, StepIndex last) {
  const bool is_right = has_file(store, layout::manifest(id, last)).value_or(false) &&
                        !has_file(store, layout::manifest(id, last + 1)).value_or(true);
  return is_right ? last + 1 : count_published(store, id);
}

// Of a run that has no ledger in this pool.
Result<RunProgress> read_state(Store& store, const CheckRun& request, const Principal& who) {
  const RunId& id = request.run;
  const Result<RunInfo> info = read_run_info(store, id);
  if (!info && info.error().code == Code::kNotFound) return RunProgress{.state = State::kRemoved};
  if (!info) return fail(Code::kUnavailable, "{}", info.error().message);
  if (const Result<> allowed = check_owner(id.name, info->owner, who); !allowed) return fail(allowed.error());
  // In this order, since the marks are made in the other.
  const Result<bool> closed = has_file(store, layout::closed(id));
  const Result<bool> finished = closed.and_then([&](bool) { return has_file(store, layout::finished(id)); });
  if (!finished) return fail(Code::kUnavailable, "{}", finished.error().message);
  if (!*finished) return RunProgress{.state = *closed ? State::kClosed : State::kAsleep};
  const Result<StepIndex> end = request.visit.last ? read_end(store, id, *request.visit.last) : 0;
  if (!end) return fail(Code::kUnavailable, "{}", end.error().message);
  return RunProgress{.state = State::kFinished, .end = *end};
}

void answer(const CheckRun& request, const Caller& caller, const Result<RunProgress>& progress) {
  if (progress && progress->state == State::kAsleep && request.is_just_opened)
    return caller.refuse({Code::kUnavailable, "this helper knows of no ledger for the run"});
  caller.reply(progress);
}

}  // namespace

WritersDesk::WritersDesk(Node& node, Members& members)
    : node_(node),
      members_(members),
      roll_call_(node, members),
      end_desk_(node, members, std::bind_front(&WritersDesk::follow, this)) {
  node_.serve(this, &WritersDesk::take, Access::kAnyKey);
  node_.serve(this, &WritersDesk::hear);
  members_.observe(std::bind_front(&WritersDesk::follow, this));
  node_.directory.observe([this] {
    for (const RunId& run : node_.directory.changed_runs()) {
      follow(run);
      // Its name may be used again once it has been deleted.
      const RunRef entry = node_.directory.run(run);
      if (entry && entry->ledger.parked() && !entry->closed()) finished_.erase(run);
    }
  });
}

void WritersDesk::take(const CheckRun& request, const Caller& caller) {
  if (request.visit.last >= kMaxSteps) return caller.refuse({Code::kInvalid, "no run has such a step"});
  const Result<RunRef> run = node_.directory.run_for(request.run, caller.principal());
  if (!run && run.error().permanent()) return caller.refuse(run.error());
  if (!run && (request.look_in_store || request.visit.last))
    return scope_.spawn(answer_from_store(request, caller));
  if (!run) return answer(request, caller, RunProgress{.state = State::kAsleep});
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
    std::optional<StepIndex> last;
    bool in_store = false;
    for (const auto& [request, caller] : calls) {
      survey.visits.push_back(request.visit);
      last = std::max(last, request.visit.last);
      in_store |= request.look_in_store;
    }
    const Result<RunProgress> progress = co_await look_and_end(id, survey, last, in_store);
    for (const auto& [request, caller] : calls) {
      if (progress && progress->state == State::kClosed && request.visit.last) {
        scope_.spawn(answer_from_store(request, caller));
        continue;
      }
      answer(request, caller, progress);
    }
    if (progress && has_ended(*progress)) scope_.spawn(close_as_finished(id, progress->published));
  }
  queues_.erase(id);
}

Task<> WritersDesk::answer_from_store(CheckRun request, Caller caller) {
  const auto looking = node_.in_store(Lane::kControl, read_state, request, caller.principal());
  std::optional<Result<RunProgress>> progress;
  while (!progress) {
    progress = co_await looking.within(kLookUpTime);
    const bool store_fails = !progress || (!*progress && !progress->error().permanent());
    const auto news = finished_.find(request.run);
    if (!store_fails || news == finished_.end()) continue;
    progress = check_owner(request.run.name, news->second.owner, caller.principal()).map([&] {
      return RunProgress{.state = State::kFinished, .end = news->second.end};
    });
  }
  const RunRef run = node_.directory.run(request.run);
  if (*progress && (*progress)->state == State::kAsleep && run && run->closed())
    (*progress)->state = State::kClosed;
  answer(request, caller, *progress);
}

Task<Result<RunProgress>> WritersDesk::look_and_end(RunId id, Survey survey, std::optional<StepIndex> last,
                                                    bool in_store) {
  Result<RunProgress> progress = co_await look(id, std::move(survey), in_store);
  if (!last || !progress || progress->state != State::kOpen || progress->last) co_return progress;
  const RunRef run = node_.directory.run(id);
  if (!run) co_return fail(Code::kUnavailable, "the run has just left the pool");
  const Result<EndState> agreed = co_await agree_on_end(node_, run, *last);
  if (!agreed) co_return fail(Code::kUnavailable, "{}", agreed.error().message);
  progress->last = agreed->last;
  progress->end = std::max(progress->end, agreed->end);
  co_return progress;
}

Task<Result<RunProgress>> WritersDesk::look(RunId id, Survey survey, bool in_store) {
  if (in_store && node_.loop.now() >= store_rests_until_) {
    const auto looking = node_.in_store(Lane::kControl, has_file, layout::declaration(id));
    const std::optional<Result<bool>> declared = co_await looking.within(kLookUpTime);
    // Blocked writers ask again and again. Reads that nobody waits for must not crowd out a handover's.
    if (!declared) store_rests_until_ = node_.loop.now() + kStoreRest;
    if (declared && !declared->value_or(true)) co_return RunProgress{.state = State::kRemoved};
  }
  const RunRef run = node_.directory.run(id);
  if (run && run->closed()) co_return RunProgress{.state = State::kClosed};
  if (!run || run->ledger.parked()) co_return RunProgress{.state = State::kAsleep};
  node_.count("roll_calls");
  co_return co_await roll_call_.take(run, std::move(survey));
}

// A failure is mended by the next call, or by close_when_published().
Task<> WritersDesk::close_as_finished(RunId id, StepIndex end) {
  if (!closing_.insert(id).second) co_return;
  const Buffers nothing;
  const std::string mark = layout::finished(id);
  const Result<bool> marked = co_await node_.in_store(Lane::kControl, &Store::create, mark, nothing);
  const RunRef run = node_.directory.run(id);
  if (marked && run) {
    const FinishNews news{id, run->owner, end};
    if (!finished_.contains(id)) tell_all(node_, news);
    const Inbox<Answer<NoReply>> closed(node_.loop);
    node_.ask(node_.self.address, CloseRun{id}, kFinishTime, closed);
    co_await closed;
  }
  closing_.erase(id);
}

void WritersDesk::hear(const FinishNews& news, const Caller& caller) {
  if (finished_.size() >= kMostNews) finished_.clear();
  finished_[news.run] = news;
  caller.reply(NoReply());
}

std::optional<StepIndex> WritersDesk::known_end(const RunId& id) const {
  const RunRef run = node_.directory.run(id);
  const std::shared_ptr<Member> member = run && !run->closed() ? members_.find(id, run->ledger.id) : nullptr;
  return member ? member->last() : std::nullopt;
}

void WritersDesk::follow(const RunId& id) {
  if (known_end(id) && followed_.insert(id).second) scope_.spawn(close_when_published(id));
}

// For when the writer of the last block does not ask, or gives up before the last step is published. Each
// member does this for as long as it is one. For a parked ledger, settle() does.
Task<> WritersDesk::close_when_published(RunId id) {
  const Survey survey;
  for (bool ended = false; known_end(id);) {
    co_await sleep(node_.loop, kFollowPeriod);
    const Result<RunProgress> progress = co_await look_and_end(id, survey, known_end(id), false);
    // Not at the first sight, so that writers who ask can still hear a remark on the last step.
    if (progress && std::exchange(ended, has_ended(*progress)) && ended)
      scope_.spawn(close_as_finished(id, progress->published));
  }
  followed_.erase(id);
}

}  // namespace tp
