#include "rank/uplink/keep_open.hpp"

#include "common/protocol/keep_open.hpp"

namespace tp {

void RecentRuns::note_use(const RunId& run) {
  constexpr size_t kMostKept = 64;
  if (!runs_.empty() && runs_.back() == run) return;
  std::erase(runs_, run);
  if (runs_.size() == kMostKept) runs_.erase(runs_.begin());
  runs_.push_back(run);
}

Task<> keep_runs_open(Loop& loop, PoolCalls& calls, std::function<std::set<RunId>()> in_use, Bell news) {
  for (;;) {
    co_await news.until(loop.now() + jittered(loop, kKeepOpenPeriod));
    for (std::set<RunId> runs = in_use(); !runs.empty();) {
      KeepOpen request;
      while (!runs.empty() && request.runs.size() < KeepOpen::kMostRuns)
        request.runs.push_back(std::move(runs.extract(runs.begin()).value()));
      const Question question{.run = {request.runs.front(), 1},
                              .type = KeepOpen::kType,
                              .request = serialize(request),
                              .deadline = loop.now() + kKeepOpenPeriod / 4};
      co_await calls.ask(question);
    }
  }
}

}  // namespace tp
