#include "client/inquiry.hpp"

namespace tp {
namespace {

constexpr Duration kDelay = 250ms;  // Most blocks are staged by then.
constexpr Duration kLookAgain = 50ms;
constexpr int kMostTries = 3;
constexpr int kMostDraws = 16;

}  // namespace

Inquiry::Inquiry(Rank& rank, IsOneFault question, bool may_connect)
    : rank_(rank), question_(std::move(question)), ask_at_(rank.loop.now() + kDelay) {
  scope_.spawn(ask(may_connect));
}

Instant Inquiry::next_look() const {
  if (found_one_fault_) return rank_.loop.now();
  return scope_.running() > 0 ? std::max(ask_at_, rank_.loop.now()) + kLookAgain : Instant::max();
}

Task<> Inquiry::ask(bool may_connect) {
  co_await sleep(rank_.loop, kDelay);
  for (int tries = 0; tries < kMostTries; ++tries) {
    const Address helper = witness(may_connect);
    if (helper.empty()) co_return;
    Rank::Lease lease(rank_, helper);
    lease.keep();  // Even with no answer, or the next call would have to connect.
    const Result<bool> answer = co_await rank_.rpc.ask(lease.link(), question_, kMostUsualPatience);
    found_one_fault_ = answer.value_or(false);
    if (answer || answer.error().code != Code::kUnavailable) co_return;
  }
}

Address Inquiry::witness(bool may_connect) const {
  for (int draw = 0; draw < kMostDraws; ++draw) {
    uint64_t preference = 0;
    Address helper =
        draw == 0 ? rank_.likely_survivor() : rank_.choose(rank_.loop.random() >> 1U, preference);
    if (helper.empty() || helper == question_.first || helper == question_.second) continue;
    if (may_connect || rank_.has_idle_link(helper)) return helper;
  }
  return {};
}

}  // namespace tp
