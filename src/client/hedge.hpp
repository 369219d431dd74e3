#pragma once

#include <list>

#include "client/rank.hpp"

namespace tp {

// One request that is put to a few helpers at once, so that no single one can hold it up.
template <class Request>
class Hedge {
 public:
  static constexpr size_t kMostCalls = 3;
  struct Answer {
    Address from;
    Result<typename Request::Reply> reply;
  };

  Hedge(Rank& rank, const Request& request) : rank_(rank), request_(request), answers_(rank.loop) {}

  // Gives up the oldest call if there are kMostCalls.
  void ask(Address helper, Duration patience) {
    if (calls_.size() == kMostCalls) calls_.pop_front();
    const LinkId link = calls_.emplace_back(rank_, std::move(helper)).link();
    rank_.rpc.call(link, request_, {.patience = patience},
                   [answers = answers_, link](Result<typename Request::Reply> reply) {
                     answers.push({link, std::move(reply)});
                   });
  }

  // Ends the call that answers or fails next. Gives nothing once the deadline has passed.
  Task<std::optional<Answer>> next(Instant deadline) {
    for (;;) {
      auto answer = co_await answers_.until(deadline);
      if (!answer) co_return std::nullopt;
      const auto call = std::ranges::find(calls_, answer->first, &Rank::Lease::link);
      if (call == calls_.end()) continue;
      if (answer->second || is_final(answer->second.error())) call->keep();
      Answer ended{call->address(), std::move(answer->second)};
      calls_.erase(call);
      co_return ended;
    }
  }

  // `helper`, unless it is being asked already. Even a shunned helper or an old seed is better than that.
  [[nodiscard]] Address another(Address helper) const {
    constexpr int kMostDraws = 16;
    for (int draw = 0; draw < kMostDraws; ++draw) {
      if (std::ranges::count(calls_, helper, &Rank::Lease::address) == 0) break;
      uint64_t preference = 0;
      helper = draw % 2 == 0 ? rank_.choose(rank_.loop.random() >> 1U, preference) : rank_.random_seed();
    }
    return helper;
  }
  // So that the same helper does not hold the rank up again at its next step.
  void shun_the_silent(Duration silence) {
    for (const Rank::Lease& call : calls_) {
      if (rank_.rpc.is_open(call.link()) && rank_.rpc.silence(call.link()) >= silence)
        rank_.shun(call.address());
    }
  }
  [[nodiscard]] size_t calls() const { return calls_.size(); }

 private:
  Rank& rank_;
  const Request& request_;
  Inbox<std::pair<LinkId, Result<typename Request::Reply>>> answers_;
  std::list<Rank::Lease> calls_;
};

}  // namespace tp
