#include "helper/daemon/retrial.hpp"

#include "helper/core/opener.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/ledger/left_runs.hpp"
#include "helper/ledger/placement.hpp"

namespace tp {
namespace {

constexpr size_t kHelpersThatRetry = 3;
constexpr Duration kJoiningPause = 500ms;
constexpr Duration kFirstRetrialPause = 2s;
constexpr Duration kLongestRetrialPause = 10min;

// kNotFound unless the note's run has such a step.
Result<RunId> read_refused_run(Store& store, const PoolName& pool, const std::string& note) {
  const Result<RunEntry> run =
      read_note(store, note, false).and_then([&](const RunId& id) { return recall_run(store, id, pool); });
  if (!run) return fail(run.error());
  if (run->closed() || !run->ledger.parked() || run->ledger.pool.id != pool.id)
    return fail(Code::kNotFound, "it is no idle run of this pool");
  const Result<MergedLedger> ledger = read_snapshot(store, run->declaration.id, run->ledger.snapshot);
  if (!ledger) return fail(ledger.error());
  if (ledger->problem.permanent && ledger->problem.rules < kRulesOfPublishing) return run->declaration.id;
  return fail(Code::kNotFound, "no earlier release has refused its step");
}

// True once nothing more is to be done for the note.
Task<bool> retry_run_of(Node& node, std::string note) {
  const Result<RunId> run = co_await node.in_store(Lane::kControl, read_refused_run, node.pool, note);
  if (!run) co_return run.error().code < Code::kUnavailable;
  const Inbox<Answer<Arranged>> arranged(node.loop);
  node.ask(node.self.address, ArrangeRun{.run = *run}, kFirstRetrialPause, arranged);
  co_await arranged;
  co_return false;
}

}  // namespace

Task<> retry_refused_steps(Node& node) {
  while (!node.directory.is_active(node.self.incarnation) || !has_a_quorum(node.directory))
    co_await sleep(node.loop, kJoiningPause);
  const auto& ring = node.directory.ring();
  const size_t place = std::ranges::find(ring, node.directory.helper(node.self.incarnation)) - ring.begin();
  if (place >= kHelpersThatRetry) co_return;
  const Principal pool;
  Result<Notes> notes = fail(Code::kUnavailable, "they are not listed yet");
  for (Duration pause = kFirstRetrialPause;; pause = std::min(2 * pause, kLongestRetrialPause)) {
    if (!notes) notes = co_await node.in_store(Lane::kControl, list_notes, pool);
    const std::vector<std::string> due =
        notes ? std::exchange(notes->present, {}) : std::vector<std::string>();
    for (const std::string& note : due) {
      const bool is_done = co_await retry_run_of(node, note);
      if (!is_done) notes->present.push_back(note);
    }
    if (notes && notes->present.empty()) co_return;
    co_await sleep(node.loop, pause);
  }
}

}  // namespace tp
