#include "helper/publish/flusher.hpp"

#include "helper/hold/if_up.hpp"

namespace tp {
namespace {

constexpr Duration kLeastLag = 500ms;
constexpr int kLagFactor = 8;
constexpr Duration kLaggardsRest = 10s;

bool is_lag(Duration took, Duration others_took) {
  return took > std::max(kLeastLag, kLagFactor * others_took);
}

}  // namespace

const HelperEntry* Flusher::holder(Incarnation incarnation) const {
  return if_up(node_.directory, incarnation);
}

std::vector<FlushOrder> Flusher::plan(const StepName& step, std::span<const Vote* const> votes,
                                      const std::set<HelperId>& failed, Need need) const {
  std::map<Incarnation, std::vector<Slot>> slots;
  for (const Vote* vote : votes) {
    std::optional<Incarnation> chosen;
    for (const Incarnation incarnation : vote->holders) {
      const HelperEntry* helper = holder(incarnation);
      if (helper == nullptr || failed.contains(helper->identity.id)) continue;
      chosen = incarnation;
      if (!lags(helper->identity.id)) break;
    }
    if (chosen) slots[*chosen].push_back(vote->slot);
  }
  std::vector<FlushOrder> orders;
  for (auto& [incarnation, held] : slots) {
    const Identity& helper = holder(incarnation)->identity;
    orders.push_back({helper.address, {step, std::move(held), helper.id, need}});
  }
  return orders;
}

// A store that is slow for all must not get each record twice, so it takes others who are quick.
bool Flusher::lags(const HelperId& helper) const {
  return laggard_.rounds > 1 && helper == laggard_.helper && node_.loop.now() - laggard_.last < kLaggardsRest;
}

Task<Flushed> Flusher::flush(std::vector<FlushOrder> orders, OnLag on_lag) {
  const Inbox<Outcome> outcomes(node_.loop);
  const Instant began = node_.loop.now();
  std::multiset<HelperId> awaited;
  Scope calls;
  for (FlushOrder& order : orders) {
    awaited.insert(order.request.to);
    calls.spawn(ask(std::move(order), outcomes));
  }
  Flushed flushed;
  const auto note = [&flushed](Outcome& outcome) {
    if (!outcome.answer) return flushed.unheard.push_back(outcome.helper);
    if (!outcome.answer->packs.empty()) flushed.packs[outcome.helper] = std::move(outcome.answer->packs);
  };
  while (awaited.size() > 1) {
    Outcome outcome = co_await outcomes;
    awaited.erase(awaited.find(outcome.helper));
    note(outcome);
  }
  if (awaited.empty()) co_return flushed;
  std::optional<Outcome> last =
      co_await await_last(outcomes, *awaited.begin(), began, orders.size() > 1, on_lag);
  if (last) note(*last);
  co_return flushed;
}

// The rounds of a backlog all begin before the first has ended. So a lag counts as soon as it shows, and for
// the rounds that are under way too.
Task<std::optional<Flusher::Outcome>> Flusher::await_last(Inbox<Outcome> outcomes, HelperId helper,
                                                          Instant began, bool has_others, OnLag on_lag) {
  const Duration others_took = node_.loop.now() - began;
  if (others_took >= pace_.took || began - pace_.when > kLaggardsRest)
    pace_ = {others_took, node_.loop.now()};
  for (bool may_count = has_others;;) {
    std::optional<Outcome> outcome = co_await outcomes.until(node_.loop.now() + kWritingHeartbeat);
    const Duration took = node_.loop.now() - began;
    if (is_lag(took, others_took) && std::exchange(may_count, false)) {
      const bool is_again = helper == laggard_.helper && began - laggard_.last < 2 * kLaggardsRest;
      laggard_ = {helper, is_again ? laggard_.rounds + 1 : 1, node_.loop.now()};
    }
    // The others may have been quick in this round only because they had written their packs before it.
    if (outcome || (on_lag == OnLag::kLeave && lags(helper) && is_lag(took, pace_.took))) co_return outcome;
  }
}

Task<> Flusher::ask(FlushOrder order, Inbox<Outcome> outcomes) {
  Result<Flush::Reply> answer = co_await patience_.ask(node_.peers.link(order.address), order.request);
  outcomes.push({order.request.to, std::move(answer)});
}

}  // namespace tp
