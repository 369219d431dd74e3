#include "client/commit.hpp"

#include <list>

namespace tp {
namespace {

constexpr size_t kMostCalls = 3;

}  // namespace

Task<Result<Saved>> commit_block(Rank& rank, Commit request, Address first, uint64_t group,
                                 Instant deadline) {
  Loop& loop = rank.loop;
  const Inbox<std::pair<LinkId, Result<Saved>>> answers(loop);
  std::list<Rank::Lease> calls;
  Error cause{Code::kTimeout, "no helper answered the commit"};
  Instant next_call = loop.now();
  uint64_t preference = 0;
  for (uint32_t failures = 0; loop.now() < deadline;) {
    if (loop.now() >= next_call) {
      if (calls.size() == kMostCalls) calls.pop_front();
      Address helper = std::exchange(first, {});
      for (size_t tries = 0; tries <= kMostCalls; ++tries) {
        if (!helper.empty() && std::ranges::count(calls, helper, &Rank::Lease::address) == 0) break;
        helper = rank.choose(group, ++preference);
      }
      const LinkId link = calls.emplace_back(rank, std::move(helper)).link();
      rank.rpc.call(link, request, {.patience = deadline - loop.now()}, [answers, link](Result<Saved> saved) {
        answers.push({link, std::move(saved)});
      });
      next_call =
          loop.now() + std::min<Duration>(rank.patience(), 250ms) * static_cast<int64_t>(calls.size());
    }
    const auto answer = co_await answers.until(std::min(next_call, deadline));
    if (!answer) continue;
    const auto call = std::ranges::find(calls, answer->first, &Rank::Lease::link);
    if (call == calls.end()) continue;
    const Result<Saved>& saved = answer->second;
    if (saved) rank.heard_of_view(saved->view, call->address());
    if (saved || is_final(saved.error())) {
      call->keep();
      co_return saved;
    }
    cause = {Code::kUnavailable, fmt::format("{}: {}", call->address(), saved.error().message)};
    rank.shun(call->address());
    calls.erase(call);
    if (++failures >= 2) rank.doubt_view();
    next_call = loop.now() + pause_after(rank, failures);
  }
  co_return fail(cause);
}

}  // namespace tp
