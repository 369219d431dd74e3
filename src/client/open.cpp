#include "client/open.hpp"

#include "client/hedge.hpp"

namespace tp {
namespace {

constexpr size_t kDenialsToBelieve = 3;  // One seed's address may now be a stranger's.
constexpr Duration kLongestHedgeTime = 750ms;
// Two silent seeds may be one helper, so the third call must come within 2 s. It still waits for the second's
// SYN to be sent again, which takes 1 s.
constexpr Duration kLongestGap = 1050ms;
constexpr Duration kPatience = 2400ms;

}  // namespace

Task<Result<Opened>> open_run(Rank& rank, Open request, Duration timeout) {
  Loop& loop = rank.loop;
  if (rank.config.seeds.empty()) co_return fail(Code::kInvalid, "the pool file lists no seeds");
  const Instant deadline = loop.now() + timeout;
  rank.tempo.expect_company(request.declaration.slot_count());
  const Duration hedge_time = std::min(2 * rank.tempo.patience(), kLongestHedgeTime);
  Hedge hedge(rank, request);
  Error cause{Code::kTimeout, "no answer"};
  Instant next_call = loop.now();
  size_t denials = 0;
  uint32_t silences = 0;
  Instant resume;
  for (uint32_t failures = 0; loop.now() < deadline;) {
    if (loop.now() >= next_call) {
      uint64_t preference = 0;
      const bool from_view = failures % 2 == 1;
      hedge.ask(hedge.another(from_view ? rank.choose(loop.random() >> 1U, preference) : rank.random_seed()),
                kPatience);
      // When all are slow, as at the start of a large job, more calls would only add to the load.
      const bool full = hedge.calls() == Hedge<Open>::kMostCalls;
      const Duration gap = std::min(hedge_time * static_cast<int64_t>(hedge.calls()), kLongestGap);
      next_call = full || silences >= 2 ? deadline : loop.now() + gap;
    }
    auto answer = co_await hedge.next(std::min(next_call, deadline));
    if (!answer) continue;
    if (answer->reply) {
      hedge.shun_the_silent(kLeastPatience);
      co_return std::move(answer->reply);
    }
    cause = answer->reply.error();
    if (is_final(cause) || (cause.code == Code::kDenied && ++denials == kDenialsToBelieve))
      co_return fail(cause);
    cause.message = blame(answer->from, cause);
    if (cause.code == Code::kTimeout && rank.tempo.in_crowd()) {
      resume = loop.now() + rank.retreat(silences++ / 2);
      if (silences >= kSilencesToDoubtSeeds) rank.doubt_seeds();
    } else if (failures >= 2) {
      rank.doubt_view();
    }
    next_call = std::max(resume, loop.now() + pause_after(rank, failures++));
  }
  co_return fail(Code::kUnavailable, "cannot open {} within {:.3g} s; is the pool up? Last error: {}",
                 to_string(request.declaration.id), to_seconds(timeout), cause.message);
}

}  // namespace tp
