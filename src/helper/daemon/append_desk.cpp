#include "helper/daemon/append_desk.hpp"

#include <ranges>

#include "common/store/results.hpp"
#include "common/store/run_notes.hpp"
#include "helper/daemon/share_order.hpp"
#include "results/reader/reader.hpp"

namespace tp {
namespace {

constexpr size_t kMostNotes = 4096;
constexpr Duration kNotePause = 1s;

// A deleted run counts for as long as it replaces older ones.
Result<RunEnd> end_of(const Run& run) {
  const Result<bool> deleted = run.deleted();
  if (!deleted) return fail(deleted.error());
  const Result<bool> counts = *deleted ? has_file(run.store(), layout::supersedes(run.id())) : true;
  if (counts != true)
    return counts.map([&](bool /*counts*/) { return RunEnd{.id = run.id(), .is_closed = true}; });
  const Result<RunState> state = *deleted ? RunState::kClosed : run.state();
  if (!state) return fail(state.error());
  return run.last_published().map([&](auto last) {
    return RunEnd{run.id(), *state == RunState::kOpen, is_closed(*state), last};
  });
}

Error no_such_run(const auto& request) {
  return {Code::kNotFound, fmt::format("the store has no run '{}' of '{}'", request.before, request.name)};
}

Result<std::vector<RunEnd>> look(Store& store, const ListRunEnds& request) {
  Result<std::vector<RunInfo>> runs = list_runs(store, request.name);
  if (!runs) return fail(runs.error());
  const auto own =
      std::ranges::find(*runs, request.before, [](const RunInfo& run) { return run.declaration.id.run; });
  if (own == runs->end() && !request.before.empty()) return fail(no_such_run(request));
  runs->erase(own, runs->end());
  std::vector<RunEnd> ends;
  for (; !runs->empty() && (ends.empty() || !ends.back().last); runs->pop_back()) {
    const Result<RunEnd> end = end_of(borrow_run(store, std::move(runs->back())));
    if (!end) return fail(end.error());
    ends.push_back(*end);
  }
  return ends;
}

// Nothing if the run is not in the timeline, which a later run has taken over from the number `end` on.
Result<std::optional<int64_t>> start_in_timeline(const Run& run, int64_t end) {
  return run.last_published()
      .and_then([&](std::optional<int64_t> last) { return last ? run.first_step() : last; })
      .map([&](std::optional<int64_t> first) { return first < end ? first : std::nullopt; });
}

bool declares_a_path(const Run& run) {
  const auto mode = run.declaration().attributes.find("adios2_mode");
  return mode != run.declaration().attributes.end() && mode->second.texts.size() > 1;
}

Result<FindFile::Reply> look(Store& store, const FindFile& request) {
  const Result<std::vector<PastRun>> history = Reader(borrow_store(store)).history(request.name);
  if (!history) return fail(history.error());
  const auto own =
      std::ranges::find(*history, request.before, [](const PastRun& past) { return past.run.id().run; });
  if (own == history->end()) return fail(no_such_run(request));
  FindFile::Reply reply;
  int64_t end = INT64_MAX;
  for (const PastRun& past : std::views::reverse(std::ranges::subrange(history->begin(), own))) {
    const Run& run = past.run;
    const Result<std::optional<int64_t>> start = start_in_timeline(run, end);
    if (!start) return fail(start.error());
    if (!*start) continue;
    const Result<PathNotes> notes = read_path_notes(run.store(), run.id(), request.path);
    if (!notes) return fail(notes.error());
    if (!notes->has_any && !past.deleted && declares_a_path(run)) {
      return fail(Code::kInvalid,
                  "a development version wrote {}, and noted no paths: delete it, or set another Name",
                  to_string(run.id()));
    }
    if (end == INT64_MAX) reply.has_paths = notes->has_any;
    if (!notes->steps.empty()) {
      const StepIndex step = *notes->steps.begin();
      const Result<bool> is_published = has_file(run.store(), layout::manifest(run.id(), step));
      const Result<int64_t> number =
          is_published.and_then([&](bool is) { return is ? run.numbering().number_of(step) : end; });
      if (!number) return fail(number.error());
      if (*number < end) return FindFile::Reply{*number};
    }
    end = **start;
  }
  return reply;
}

template <class Request>
Result<typename Request::Reply> look_for(Store& store, const Request& request, const Principal& who) {
  return owner_if_permitted(store, request.name, who).and_then([&](const std::string& /*owner*/) {
    return look(store, request);
  });
}

Result<> check_id(const RunId& run) {
  if (run.uid == RunUid::kUnknown) return fail(Code::kInvalid, "only an open run takes a note of its job");
  return check_name("a name", run.name).and_then([&] { return check_name("a run's name", run.run); });
}

Result<> store_note(Store& store, const NoteJob& note, const Principal& who) {
  return owner_if_permitted(store, note.run.name, who).and_then([&](const std::string& /*owner*/) {
    return note_job(store, note.run, note.job);
  });
}

}  // namespace

AppendDesk::AppendDesk(Node& node) : node_(node) {
  serve(listings_);
  serve(searches_);
  node_.serve(this, &AppendDesk::take, Access::kAnyKey);
}

void AppendDesk::take(const NoteJob& note, const Caller& caller) {
  if (const Result<> valid = check_id(note.run); !valid) return caller.refuse(valid.error());
  const std::pair key(note, caller.principal().user);
  if (!notes_.contains(key) && notes_.size() >= kMostNotes) {
    std::erase_if(notes_, [](const auto& each) { return each.second != false; });
    if (notes_.size() >= kMostNotes) return caller.reply(false);
  }
  const auto [state, is_new] = notes_.try_emplace(key, false);
  caller.reply(state->second);
  if (is_new) scope_.spawn(store(note, caller.principal()));
}

// A quick job may have ended before the store takes it.
Task<> AppendDesk::store(NoteJob note, Principal who) {
  for (;;) {
    const Result<> stored = co_await node_.in_store(Lane::kOwners, store_note, note, who);
    if (stored || stored.error().permanent()) {
      notes_[{note, who.user}] = stored.map([] { return true; });
      co_return;
    }
    co_await sleep(node_.loop, kNotePause);
  }
}

template <class Request>
void AppendDesk::serve(Queues<Request>& queues) {
  node_.rpc.serve<Request>(Access::kAnyKey, [this, &queues](Request request, const Caller& caller) {
    const auto [queue, is_new] = queues.try_emplace({request, caller.principal().user});
    queue->second.push_back(caller);
    if (is_new) scope_.spawn(answer(queues, std::move(request), caller.principal()));
  });
}

template <class Request>
Task<> AppendDesk::answer(Queues<Request>& queues, Request request, Principal who) {
  const auto queue = queues.find({request, who.user});
  while (!queue->second.empty()) {
    const std::vector<Caller> callers = std::exchange(queue->second, {});
    const Result<typename Request::Reply> reply =
        co_await node_.in_store(Lane::kOwners, look_for<Request>, request, who);
    for (const Caller& caller : callers) caller.reply(reply);
  }
  queues.erase(queue);
}

}  // namespace tp
