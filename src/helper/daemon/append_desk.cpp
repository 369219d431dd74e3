#include "helper/daemon/append_desk.hpp"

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
  if (counts != true) return counts.map([&](bool /*counts*/) { return RunEnd{run.id()}; });
  const Result<bool> is_open =
      *deleted ? false : run.state().map([](RunState state) { return state == RunState::kOpen; });
  if (!is_open) return fail(is_open.error());
  return run.last_published().map([&](auto last) { return RunEnd{run.id(), *is_open, last}; });
}

Result<std::vector<RunEnd>> list_ends(Store& store, const ListRunEnds& request, const Principal& who) {
  const Result<std::string> owner = owner_if_permitted(store, request.name, who);
  if (!owner && owner.error().code == Code::kNotFound && request.may_be_new) return {};
  if (!owner) return fail(owner.error());
  Result<std::vector<RunInfo>> runs = list_runs(store, request.name);
  if (!runs) return fail(runs.error());
  std::vector<RunEnd> ends;
  for (; !runs->empty() && (ends.empty() || !ends.back().last); runs->pop_back()) {
    const Run run(borrow_store(store), std::move(runs->back()));
    const Result<RunEnd> end = end_of(run);
    if (!end) return fail(end.error());
    ends.push_back(*end);
    if (run.id().run == request.after) break;
  }
  return ends;
}

}  // namespace

AppendDesk::AppendDesk(Node& node) : node_(node) {
  node_.rpc.serve<ListRunEnds>(Access::kAnyKey, [this](ListRunEnds request, const Caller& caller) {
    const auto [queue, is_new] = queues_.try_emplace({std::move(request), caller.principal().user});
    queue->second.push_back(caller);
    if (is_new) scope_.spawn(serve(queue->first, caller.principal()));
  });
}

Task<> AppendDesk::serve(Key key, Principal who) {
  while (!queues_.at(key).empty()) {
    const std::vector<Caller> callers = std::exchange(queues_.at(key), {});
    const Result<std::vector<RunEnd>> ends =
        co_await node_.in_store(Lane::kOwners, list_ends, key.first, who);
    for (const Caller& caller : callers) caller.reply(ends);
  }
  queues_.erase(key);
}

}  // namespace tp
