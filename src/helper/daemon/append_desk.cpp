#include "helper/daemon/append_desk.hpp"

#include <ranges>

#include "common/store/results.hpp"
#include "helper/daemon/share_order.hpp"
#include "results/reader/reader.hpp"

namespace tp {
namespace {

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

// Nothing if the step has no such attribute.
Result<std::optional<std::string>> mark_of(const Step& step, const FindMarkedStep& request) {
  return step.with_attributes().map([&](const Step& whole) -> std::optional<std::string> {
    const Result<uint32_t> field = whole.declaration().field_named(request.field);
    if (!field) return std::nullopt;
    const Attributes& attributes = whole.declaration().fields[*field].attributes;
    const auto mark = attributes.find(request.attribute);
    return mark == attributes.end() ? std::nullopt : std::optional(mark->second.text);
  });
}

// Where the newest run begins that has declared the text, and that no later one has replaced.
Result<std::optional<int64_t>> find_declared(std::span<const PastRun> history,
                                             const FindMarkedStep& request) {
  int64_t replaced_from = INT64_MAX;
  for (const PastRun& past : std::views::reverse(history)) {
    const Result<std::optional<int64_t>> first = past.run.last_published().and_then(
        [&](std::optional<int64_t> last) { return last ? past.run.first_step() : last; });
    if (!first) return first;
    if (first->value_or(INT64_MAX) >= replaced_from) continue;
    replaced_from = **first;
    const Attributes& attributes = past.run.info().declaration.attributes;
    const auto listed = attributes.find(request.declared);
    if (listed != attributes.end() && std::ranges::count(listed->second.texts, request.text) > 0)
      return first;
  }
  return std::nullopt;
}

Result<FindMarkedStep::Reply> look(Store& store, const FindMarkedStep& request) {
  constexpr size_t kStepsInALook = 256;
  Result<std::vector<PastRun>> history = Reader(borrow_store(store)).history(request.name);
  if (!history) return fail(history.error());
  const auto own =
      std::ranges::find(*history, request.before, [](const PastRun& past) { return past.run.id().run; });
  if (own == history->end()) return fail(no_such_run(request));
  const Result<std::vector<TimelinePart>> parts = tenures_in({history->begin(), own}).and_then(parts_of);
  if (!parts) return fail(parts.error());
  FindMarkedStep::Reply reply;
  for (const TimelinePart& part : std::views::reverse(*parts)) {
    for (std::span<const int64_t> left = part.steps; !left.empty();) {
      std::vector<std::optional<std::string>> marks(std::min(left.size(), kStepsInALook));
      const Result<> read =
          part.run.for_each_step(left.first(marks.size()), [&](size_t at, const Step& step) {
            return mark_of(step, request).map([&](std::optional<std::string>&& mark) {
              marks[at] = std::move(mark);
            });
          });
      if (!read) return fail(read.error());
      if (const auto found = std::ranges::find(marks, std::optional(request.text)); found != marks.end())
        return FindMarkedStep::Reply{left[found - marks.begin()]};
      if (&part == &parts->back()) reply.is_last_marked = marks.back().has_value();
      left = left.subspan(marks.size());
    }
  }
  return find_declared({history->begin(), own}, request).map([&](std::optional<int64_t> number) {
    reply.number = number;
    return reply;
  });
}

template <class Request>
Result<typename Request::Reply> look_for(Store& store, const Request& request, const Principal& who) {
  return owner_if_permitted(store, request.name, who).and_then([&](const std::string& /*owner*/) {
    return look(store, request);
  });
}

}  // namespace

AppendDesk::AppendDesk(Node& node) : node_(node) {
  serve(listings_);
  serve(searches_);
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
