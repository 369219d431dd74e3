#include "helper/core/writers_desk.hpp"

#include "common/store/run_folder.hpp"

namespace tp {
namespace {

using State = RunProgress::State;

constexpr Duration kGathering = 2ms;
constexpr Duration kLookAgain = 10ms;
constexpr Duration kLookUpTime = 500ms;
constexpr Duration kStoreRest = 10s;
constexpr Duration kFinishTime = 1s;
constexpr Duration kFollowPeriod = 1s;
constexpr size_t kMostNews = 16384;

bool has_ended(const RunProgress& progress) {
  return progress.last && progress.is_complete_through(*progress.last) &&
         !progress.is_working_before(*progress.last + 1);
}

// Of a run that has no ledger in this pool.
Result<RunProgress> progress_of(const RunMarks& stored, const RunId& id, const Principal& who) {
  if (!stored.is_there) return RunProgress{.state = State::kRemoved};
  return check_owner(id.name, stored.owner, who).map([&] {
    if (stored.is_finished)
      return RunProgress{.state = State::kFinished, .remarks = stored.remarks, .end = stored.end};
    return RunProgress{.state = stored.is_closed ? State::kClosed : State::kAsleep,
                       .remarks = stored.remarks};
  });
}

void answer(const CheckRun& request, const Caller& caller, const Result<RunProgress>& progress) {
  if (progress && progress->state == State::kAsleep && request.is_just_opened)
    return caller.refuse({Code::kUnavailable, "this helper knows of no ledger for the run"});
  caller.reply(progress);
}

}  // namespace

WritersDesk::WritersDesk(Node& node, Members& members, Elders& elders, RunLooks& looks, RunWaker& runs)
    : node_(node),
      members_(members),
      elders_(elders),
      looks_(looks),
      runs_(runs),
      roll_call_(node, members),
      end_desk_(node, members, std::bind_front(&WritersDesk::follow, this)) {
  node_.serve(this, &WritersDesk::take, Access::kAnyKey);
  node_.serve(this, &WritersDesk::tell_finished);
  elders_.add_kind<FinishNews, AskFinished>([this](const FinishNews& news) { remember({news}); }, take_news_);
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
  if (request.is_just_opened && (!run || ((*run)->ledger.parked() && !(*run)->closed())))
    runs_.wake(request.run);  // It may have been parked since.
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
      survey.wants_votes |= request.wants_votes;
    }
    const Result<RunProgress> progress = co_await look_and_end(id, survey, last, in_store);
    for (const auto& [request, caller] : calls) {
      if (progress && progress->state == State::kClosed && request.visit.last) {
        scope_.spawn(answer_from_store(request, caller));
        continue;
      }
      if (progress && (has_ended(*progress) || progress->state == State::kClosed || finished_.contains(id)) &&
          request.visit.leaving) {
        scope_.spawn(answer_once_closed(id, caller, *progress));
        continue;
      }
      answer(request, caller, progress);
    }
    if (progress && has_ended(*progress)) scope_.spawn(close_as_finished(id, progress->published));
  }
  queues_.erase(id);
}

Task<> WritersDesk::answer_from_store(CheckRun request, Caller caller) {
  const Inbox<Result<RunMarks>> looking = looks_.look({request.run, true, request.visit.last});
  std::optional<Result<RunMarks>> stored = co_await looking.within(kLookUpTime);
  if (!stored || !*stored) {
    co_await ask_elders(request.run);
    if (const auto news = finished_.find(request.run); news != finished_.end())
      stored = RunMarks{
          .is_there = true, .owner = news->second.owner, .is_finished = true, .end = news->second.end};
  }
  if (!stored) stored = co_await looking;
  if (!*stored) co_return caller.refuse({Code::kUnavailable, stored->error().message});
  Result<RunProgress> progress = progress_of(**stored, request.run, caller.principal());
  const RunRef run = node_.directory.run(request.run);
  if (progress && progress->state == State::kAsleep && run && run->closed()) progress->state = State::kClosed;
  if (progress && (*stored)->is_finished && !(*stored)->is_closed)
    co_return co_await answer_once_closed(request.run, caller, *progress);
  answer(request, caller, progress);
}

// A writer that hears of the end may move the folder at once, which should then have all of the run. Only
// then are all remarks known, too.
Task<> WritersDesk::answer_once_closed(RunId id, Caller caller, RunProgress progress) {
  progress.is_closing = true;
  for (const Instant limit = node_.loop.now() + kFinishTime; node_.loop.now() < limit;) {
    co_await sleep(node_.loop, kLookAgain);
    const Inbox<Result<RunMarks>> looking = looks_.look({id, true});
    const std::optional<Result<RunMarks>> found = co_await looking.until(limit);
    if (!found) break;
    if (!*found) continue;
    progress.remarks.insert((*found)->remarks.begin(), (*found)->remarks.end());
    progress.is_closing = (*found)->is_there && !(*found)->is_closed;
    if (!progress.is_closing) break;
  }
  caller.reply(progress);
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
    const Inbox<Result<RunMarks>> looking = looks_.look({id});
    const std::optional<Result<RunMarks>> stored = co_await looking.within(kLookUpTime);
    // Blocked writers ask again and again, and must not each time wait for a store that hangs.
    if (!stored) store_rests_until_ = node_.loop.now() + kStoreRest;
    if (stored && *stored && !(*stored)->is_there) co_return RunProgress{.state = State::kRemoved};
  }
  const RunRef run = node_.directory.run(id);
  if (run && run->closed()) co_return RunProgress{.state = State::kClosed};
  if (!run || run->ledger.parked()) co_return RunProgress{.state = State::kAsleep};
  node_.count("roll_calls");
  Result<RunProgress> progress = co_await roll_call_.take(run, survey);
  // Its assembler has missed the folder, which may be back by now.
  if (!in_store && progress && progress->problem == removed_error(id).message)
    progress = co_await look(std::move(id), std::move(survey), true);
  co_return progress;
}

// A failure is mended by the next call, or by close_when_published().
Task<> WritersDesk::close_as_finished(RunId id, StepIndex end) {
  if (!closing_.insert(id).second) co_return;
  const Buffers nothing;
  const std::string mark = layout::finished(id);
  const Result<bool> marked =
      co_await node_.in_store(Lane::kControl, in_folder_of(id, &Store::create), mark, nothing);
  const RunRef run = node_.directory.run(id);
  if (marked && run) {
    const FinishNews news{id, run->owner, end};
    if (!finished_.contains(id)) elders_.tell(news, *marked);
    remember({news});
    const Inbox<Answer<NoReply>> closed(node_.loop);
    node_.ask(node_.self.address, CloseRun{id}, kFinishTime, closed);
    co_await closed;
  }
  closing_.erase(id);
}

void WritersDesk::remember(const std::vector<FinishNews>& news) {
  if (finished_.size() >= kMostNews) finished_.clear();
  for (const FinishNews& one : news) finished_[one.run] = one;
}

void WritersDesk::tell_finished(const AskFinished& request, const Caller& caller) {
  std::vector<FinishNews> known;
  for (const auto& [id, news] : finished_) {
    if (!request.run || id == *request.run) known.push_back(news);
  }
  caller.reply(known);
}

Task<> WritersDesk::ask_elders(const RunId& id) {
  return elders_.ask(AskFinished{id}, take_news_, [this, id] { return finished_.contains(id); });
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
