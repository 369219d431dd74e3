#include "helper/core/earlier_runs.hpp"

#include "helper/ledger/chain.hpp"
#include "helper/ledger/left_runs.hpp"

namespace tp {
namespace {

Result<> mark_if_unfinished(Store& store, const RunId& name, const PoolName& pool) {
  return recall_run(store, name, pool).and_then([&](RunEntry run) -> Result<> {
    if (run.ledger.id != ConfigId{}) return {};
    run.ledger.opened = run.ledger.snapshot;
    run.ledger.pool = pool;
    return read_snapshot(store, run.declaration.id, run.ledger.snapshot).and_then([&](const auto& ledger) {
      return ledger.votes.empty() ? Result<>() : mark_open(store, run);
    });
  });
}

}  // namespace

Task<> mark_earlier_runs(Node& node) {
  constexpr Duration kRetryPeriod = 1s;
  for (std::set<RunId> done;
       !node.directory.loaded() || done.size() < node.directory.earlier_runs().size();) {
    co_await sleep(node.loop, kRetryPeriod);
    const auto& by_age = node.directory.by_age();
    if (by_age.empty() || by_age.front()->identity.incarnation != node.self.incarnation) continue;
    for (const RunId& name : std::set(node.directory.earlier_runs())) {
      if (done.contains(name)) continue;
      const Result<> marked = co_await node.in_store(Lane::kControl, mark_if_unfinished, name, node.pool);
      if (marked || marked.error().code < Code::kUnavailable) done.insert(name);
    }
  }
}

}  // namespace tp
