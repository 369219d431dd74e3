#include "helper/publish/flusher.hpp"

#include "helper/hold/if_up.hpp"

namespace tp {
namespace {

constexpr Duration kLeastLag = 500ms;
constexpr int kLagFactor = 8;
constexpr Duration kLaggardsRest = 10s;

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

Task<std::vector<HelperId>> Flusher::flush(std::vector<FlushOrder> orders) {
  const Inbox<Outcome> outcomes(node_.loop);
  const Instant began = node_.loop.now();
  Scope calls;
  for (FlushOrder& order : orders) calls.spawn(ask(std::move(order), outcomes));
  std::vector<HelperId> unheard;
  Duration others_took = 0s;
  for (size_t awaited = orders.size(); awaited > 0; --awaited) {
    const Outcome outcome = co_await outcomes;
    if (!outcome.is_done) unheard.push_back(outcome.helper);
    const Duration took = node_.loop.now() - began;
    if (awaited == 1 && orders.size() > 1 && took > std::max(kLeastLag, kLagFactor * others_took)) {
      const bool is_again = outcome.helper == laggard_.helper && began - laggard_.last < 2 * kLaggardsRest;
      laggard_ = {outcome.helper, is_again ? laggard_.rounds + 1 : 1, node_.loop.now()};
    }
    others_took = took;
  }
  co_return unheard;
}

Task<> Flusher::ask(FlushOrder order, Inbox<Outcome> outcomes) {
  const Result<NoReply> answer = co_await patience_.ask(node_.peers.link(order.address), order.request);
  outcomes.push({order.request.to, answer.has_value()});
}

}  // namespace tp
