#include "helper/core/run_looks.hpp"

#include "common/store/results.hpp"
#include "common/store/run_files.hpp"
#include "helper/core/elders.hpp"

namespace tp {
namespace {

// Between two looks, for each caller beyond the first. So a lone program never waits, and a crowd shares.
constexpr Duration kRestForACaller = 25ms;
constexpr Duration kReaderAnswersWithin = RunLooks::kLongestRest + 100ms;
constexpr Duration kLongestTurnOfReader = 2s;
constexpr size_t kMostAwaitingALook = 4096;  // Far fewer than the calls that a link may have in progress.

// Past the last published step, which most likely is the one that the asker names.
Result<StepIndex> read_end(Store& store, const RunId& id, StepIndex last) {
  const bool is_right = has_file(store, layout::manifest(id, last)).value_or(false) &&
                        !has_file(store, layout::manifest(id, last + 1)).value_or(true);
  return is_right ? last + 1 : count_published(store, id);
}

// A damaged snapshot must not keep writers from hearing that their run is closed.
std::set<StepRemark> read_remarks(Store& store, const RunId& id) {
  std::set<StepRemark> remarks;
  const StoredSnapshot stored = read_newest_snapshot(store, id).value_or(StoredSnapshot());
  for (const Visit& visit : stored.snapshot.visits) {
    if (visit.remark) remarks.insert(*visit.remark);
  }
  return remarks;
}

Result<RunMarks> read_run_marks(Store& store, const LookAtRun& request) {
  const RunId& id = request.run;
  if (!request.with_marks)
    return is_in_store(store, id).map([](bool is_there) { return RunMarks{is_there}; });
  const Result<RunInfo> info = read_run_info(store, id);
  if (!info) return info.error().code == Code::kNotFound ? Result<RunMarks>() : fail(info.error());
  RunFolder folder(store, id);
  // In this order, since the marks are made in the other.
  const Result<bool> closed = has_file(folder, layout::closed(id));
  const Result<bool> finished = closed.and_then([&](bool) { return has_file(folder, layout::finished(id)); });
  if (!finished) return fail(finished.error());
  const Result<StepIndex> end = *finished && request.last ? read_end(folder, id, *request.last) : 0;
  if (!end && is_removal(end.error())) return RunMarks();
  return end.map([&](StepIndex past) {
    return RunMarks{true,      info->owner, *closed,
                    *finished, past,        *closed ? read_remarks(folder, id) : std::set<StepRemark>()};
  });
}

}  // namespace

RunLooks::RunLooks(Node& node) : node_(node) {
  node_.rpc.serve<LookAtRun>(Access::kPoolKey, [this](const LookAtRun& request, const Caller& caller) {
    enqueue(request, [caller](const Result<RunMarks>& found) { caller.reply(found); });
  });
}

// Any helpers will do, so long as there is one more than may fail. The first is likely to be connected, and
// every helper picks the same. This one is second at the latest.
std::vector<Identity> RunLooks::readers_of(const RunId& run) const {
  std::vector<Identity> readers;
  const auto add = [&](const Identity& helper) {
    if (readers.size() <= node_.directory.failures() &&
        std::ranges::count(readers, helper.incarnation, &Identity::incarnation) == 0)
      readers.push_back(helper);
  };
  const auto add_active = [&](const Identity& helper) {
    if (!node_.directory.is_active(helper.incarnation)) return;
    add(helper);
    add(node_.self);
  };
  if (const RunRef entry = node_.directory.run(run)) std::ranges::for_each(entry->ledger.members, add_active);
  if (readers.size() > node_.directory.failures()) return readers;
  const std::vector<Identity> elders = choose_elders(node_.directory);
  for (size_t i = 0; i < elders.size(); ++i)
    add_active(elders[(static_cast<uint64_t>(run.uid) % elders.size() + i) % elders.size()]);
  add(node_.self);
  return readers;
}

Inbox<Result<RunMarks>> RunLooks::look(LookAtRun request) {
  const Inbox<Result<RunMarks>> found(node_.loop);
  scope_.spawn(pursue(std::move(request), found.sink()));
  return found;
}

// A late reader may have a hung mount. So the next then looks too, and the first to succeed answers.
Task<> RunLooks::pursue(LookAtRun request, Done done) {
  const std::vector<Identity> readers = readers_of(request.run);
  const Inbox<Result<RunMarks>> answers(node_.loop);
  for (size_t asked = 0, failed = 0;;) {
    if (asked < readers.size()) {
      const Identity& reader = readers[asked++];
      if (reader.incarnation == node_.self.incarnation) {
        enqueue(request, answers.sink());
      } else {
        node_.rpc.call(node_.peers.link(reader.address), request, {kLongestTurnOfReader}, answers.sink());
      }
    }
    const Instant turn_ends =
        asked < readers.size() ? node_.loop.now() + kReaderAnswersWithin : Instant::max();
    const std::optional<Result<RunMarks>> found = co_await answers.until(turn_ends);
    if (found && (*found || ++failed == readers.size())) co_return done(*found);
  }
}

void RunLooks::enqueue(const LookAtRun& request, Done done) {
  const auto [queue, is_new] = waiting_.try_emplace(request);
  if (queue->second.size() >= kMostAwaitingALook)
    return done(fail(Code::kTimeout, "the store does not answer"));
  queue->second.push_back(std::move(done));
  if (is_new) scope_.spawn(serve(request));
}

Task<> RunLooks::serve(LookAtRun request) {
  while (!waiting_.at(request).empty()) {
    const std::vector<Done> callers = std::exchange(waiting_.at(request), {});
    const Result<RunMarks> found = co_await node_.in_store(Lane::kControl, read_run_marks, request);
    const int64_t others = std::ssize(callers) - 1 + std::ssize(waiting_.at(request));
    for (const Done& done : callers) done(found);
    if (others > 0) co_await sleep(node_.loop, std::min(kRestForACaller * others, kLongestRest));
  }
  waiting_.erase(request);
}

}  // namespace tp
