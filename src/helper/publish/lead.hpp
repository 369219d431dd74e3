// Which member of a ledger publishes first. One whose own calls to the store are slow cannot tell its mount
// from the store, so it lets the others try, and the lead stays with one that is not far slower than any. No
// I/O.
#pragma once

#include <array>

#include "helper/ledger/messages.hpp"

namespace tp {

class Lead {
 public:
  explicit Lead(size_t members) : members_(members) {}

  // How many members come before this one.
  [[nodiscard]] size_t rank_of(size_t position) const { return (position + members_ - leader_) % members_; }

  void note(const Handoff& news, Instant now) {
    if (news.from >= members_ || news.leader >= members_) return;
    paces_.at(news.from) = {news.store_ms * 1ms, now + kKnownFor};
    leader_ = news.leader;
  }

  // For a member that has just published a step, and has spent `store_time` in its own calls for it.
  Handoff after_step(size_t position, Duration store_time, bool is_behind, Instant now) {
    Handoff news{position, static_cast<uint64_t>(to_ms(store_time)), leader_};
    Duration best = store_time / kFarSlower;
    for (size_t i = 1; i < members_ && is_behind && store_time >= kSlow; ++i) {
      const size_t other = (position + i) % members_;
      const Duration time = now < paces_.at(other).until ? paces_.at(other).time : 0s;
      if (time >= best) continue;
      best = time;
      news.leader = other;
      news.yields = true;
    }
    // One that is dead would never report.
    if (news.yields) paces_.at(news.leader) = {store_time, now + kKnownFor};
    note(news, now);
    return news;
  }

 private:
  static constexpr Duration kSlow = 100ms;
  static constexpr int kFarSlower = 3;
  static constexpr Duration kKnownFor = 60s;

  struct Pace {
    Duration time{0};
    Instant until;
  };

  size_t members_;
  size_t leader_ = 0;
  std::array<Pace, domains_to_bear(kMostFailures)> paces_;
};

}  // namespace tp
