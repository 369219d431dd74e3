#include "helper/core/askers.hpp"

namespace tp {

Askers::Wish Askers::wish_for(const Declaration& declaration, const std::string& user) {
  return checksum(bytes_of(serialize(declaration)), checksum(bytes_of(user)));
}

std::shared_ptr<void> Askers::add(Wish wish, const Caller& caller) {
  const auto place = callers_.emplace(std::pair(wish, ++added_), caller).first;
  return {nullptr, [this, place](void* /*nothing*/) { callers_.erase(place); }};
}

// The newest is asked first. Some may be paused, so each turn asks twice as many more.
Task<bool> Askers::any_waits(Wish wish) {
  constexpr Duration kTurn = 100ms;
  constexpr Duration kLongestSearch = 3s;
  const Instant give_up = node_.loop.now() + kLongestSearch;
  const Inbox<bool> answers(node_.loop);
  std::set<uint64_t> asked;
  for (size_t denials = 0; node_.loop.now() < give_up;) {
    const size_t most = 2 * asked.size() + 1;
    const auto oldest = callers_.lower_bound({wish, 0});
    for (auto next = callers_.upper_bound({wish, added_}); next != oldest && asked.size() < most;) {
      --next;
      if (asked.insert(next->first.second).second)
        node_.rpc.ask_if_awaited(next->second, kLongestSearch, answers.sink());
    }
    if (denials == asked.size()) break;
    const std::optional<bool> waits = co_await answers.within(kTurn);
    if (waits == true) co_return true;
    if (waits) ++denials;
  }
  co_return false;
}

}  // namespace tp
