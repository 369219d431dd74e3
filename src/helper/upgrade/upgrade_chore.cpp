#include "helper/upgrade/upgrade_chore.hpp"

#include <spdlog/spdlog.h>

#include "helper/upgrade/earlier_runs.hpp"

namespace tp::upgrade {
namespace {

// One run that fails does not hold up the others.
Task<Result<>> upgrade_store(Node& node) {
  const Result<bool> is_done = co_await node.in_store(Lane::kUpkeep, is_upgraded);
  if (is_done != false) co_return is_done.map([](bool /*is_done*/) {});
  const Result<std::vector<RunId>> names = co_await node.in_store(Lane::kUpkeep, list_run_folders);
  if (!names) co_return fail(names.error());
  Result<> all;
  for (const RunId& name : *names) {
    const Result<> marked = co_await node.in_store(Lane::kUpkeep, mark_earlier_runs, name, node.pool);
    if (all) all = marked;
  }
  if (all) all = co_await node.in_store(Lane::kUpkeep, note_upgraded);
  co_return all;
}

}  // namespace

Task<> upgrade_store_when_oldest(Node& node) {
  constexpr Duration kShortestPause = 1s;
  constexpr Duration kLongestPause = 1h;
  for (Duration pause = kShortestPause;; pause = std::min(2 * pause, kLongestPause)) {
    while (!node.is_oldest()) co_await sleep(node.loop, kShortestPause);
    const Result<> upgraded = co_await upgrade_store(node);
    if (upgraded) co_return;
    spdlog::warn("the runs of earlier releases are not all marked yet: {}", upgraded.error().message);
    co_await sleep(node.loop, pause);
  }
}

}  // namespace tp::upgrade
