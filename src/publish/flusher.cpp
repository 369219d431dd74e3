#include "publish/flusher.hpp"

#include "hold/if_up.hpp"

namespace tp {

const HelperEntry* Flusher::holder(Incarnation incarnation) const {
  return if_up(node_.directory, incarnation);
}

std::vector<FlushOrder> Flusher::plan(const StepName& step, std::span<const Vote* const> votes,
                                      const std::set<HelperId>& failed, Need need) const {
  std::map<Incarnation, std::vector<Slot>> slots;
  for (const Vote* vote : votes) {
    for (const Incarnation incarnation : vote->holders) {
      const HelperEntry* helper = holder(incarnation);
      if (helper == nullptr || failed.contains(helper->identity.id)) continue;
      slots[incarnation].push_back(vote->slot);
      break;
    }
  }
  std::vector<FlushOrder> orders;
  for (auto& [incarnation, held] : slots) {
    const Identity& helper = holder(incarnation)->identity;
    orders.push_back({helper.address, {step, std::move(held), helper.id, need}});
  }
  return orders;
}

Task<std::vector<HelperId>> Flusher::flush(std::vector<FlushOrder> orders) {
  const Inbox<std::optional<HelperId>> failures(node_.loop);
  Scope calls;
  for (FlushOrder& order : orders) calls.spawn(ask(std::move(order), failures));
  std::vector<HelperId> unheard;
  for (size_t awaited = orders.size(); awaited > 0; --awaited) {
    const std::optional<HelperId> failed = co_await failures;
    if (failed) unheard.push_back(*failed);
  }
  co_return unheard;
}

Task<> Flusher::ask(FlushOrder order, Inbox<std::optional<HelperId>> failures) {
  const Result<NoReply> answer = co_await patience_.ask(node_.peers.link(order.address), order.request);
  failures.push(answer ? std::nullopt : std::optional(order.request.to));
}

}  // namespace tp
