#include "client/commit.hpp"

#include "client/hedge.hpp"

namespace tp {

Task<Result<Saved>> commit_block(Rank& rank, Commit request, Address first, Instant first_due,
                                 Instant deadline) {
  Loop& loop = rank.loop;
  Hedge hedge(rank, request);
  Error cause{Code::kTimeout, "no helper answered the commit"};
  Instant next_call = loop.now();
  uint64_t preference = 0;
  uint32_t asked = 0;
  if (request.again)
    deadline = std::min(deadline, loop.now() + std::min(rank.tempo.patience(), kMostUsualPatience));
  for (uint32_t failures = 0; loop.now() < deadline;) {
    if (loop.now() >= next_call) {
      if (first.empty()) {
        first = asked++ % 2 == 0 ? rank.likely_survivor() : Address();
        first = hedge.another(first.empty() ? rank.choose(request.group.value_or(0), ++preference) : first);
      }
      hedge.ask(std::exchange(first, {}), deadline - loop.now());
      // A second call doubles the work, but must have the time to get through.
      const auto calls = static_cast<int64_t>(hedge.calls());
      const Duration in_crowd = rank.tempo.in_crowd() ? (deadline - loop.now()) / 3 : 0ms;
      next_call =
          loop.now() + std::min(rank.tempo.patience() * calls, std::max<Duration>(250ms * calls, in_crowd));
      if (asked == 0) next_call = std::min(next_call, std::max(first_due, loop.now() + 250ms));
      if (request.again) next_call = deadline;
    }
    const auto answer = co_await hedge.next(std::min(next_call, deadline));
    if (!answer) {
      if (hedge.calls() >= 2) rank.doubt_view();
      continue;
    }
    const Result<Saved>& saved = answer->reply;
    if (saved) {
      rank.heard_of_view(saved->view, answer->from);
      if (saved->members_view > saved->view) rank.heard_of_view(saved->members_view, rank.random_seed());
      rank.heard_of_crowd(saved->crowd, saved->helpers);
    }
    if (saved || is_final(saved.error())) co_return saved;
    cause = {Code::kUnavailable, blame(answer->from, saved.error())};
    rank.shun(answer->from);
    if (request.again) break;
    if (++failures >= 2) rank.doubt_view();
    next_call = loop.now() + pause_after(rank, failures);
  }
  co_return fail(cause);
}

}  // namespace tp
