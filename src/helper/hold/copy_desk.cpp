#include "helper/hold/copy_desk.hpp"

namespace tp {

DoYouHave::Reply CopyDesk::answer(const DoYouHave& question) {
  DoYouHave::Reply reply{.drains = node_.draining()};
  for (const DoYouHave::Item& item : question.items) {
    const HeldRef held = holdings_.find(item.step, item.record);
    DoYouHave::Word& word = reply.words.emplace_back();
    if (!held || !held->is_on_disk() || held->is_unreadable) continue;
    const auto is_missed = [this](Incarnation holder) {
      return holder != node_.self.incarnation && presence_.is_there(holder) == false;
    };
    word = {true,
            held->is_repair,
            held->partners_with_copies(),
            std::ranges::any_of(item.holders, is_missed),
            held->copying.failures > 0,
            held->times_counted_on,
            held->is_reinforced};
    held->is_reinforced |= item.is_reinforced;
    if (item.is_third) holdings_.count_as(*held, Holding::kFurther);
    if (question.purpose != DoYouHave::Purpose::kCount) ++held->times_counted_on;
    held->stays_copied |= item.is_for_good;
    if (!word.misses_a_holder || question.purpose == DoYouHave::Purpose::kDrain)
      take_in(question, item, held);
  }
  return reply;
}

void CopyDesk::take_in(const DoYouHave& question, const DoYouHave::Item& item, const HeldRef& held) {
  Holders others = item.holders;
  std::erase(others, node_.self.incarnation);
  held->add_partners(others);
  if (question.purpose == DoYouHave::Purpose::kDropSurplus) held->remove_partner(question.from);
  for (const Incarnation helper : item.without) watch_.forget_copy(held, helper);
  if (!others.empty()) watch_.watch(held->partners);
  if (!item.wants_copies || node_.draining() || std::ranges::count(held->leavers, question.from) > 0) return;
  held->leavers.push_back(question.from);
  if (held->role == Held::Role::kUnplaced) write_back_.take(held->step, {&held, 1});
  watchlist_.add(*held, node_.loop.now());
}

Task<Result<DoYouHave::Reply>> ask_for_copies(Node& node, DoYouHave question) {
  constexpr size_t kItemsInAMessage = 4096;
  const std::vector<DoYouHave::Item> items = std::move(question.items);
  DoYouHave::Reply all;
  for (size_t first = 0; first < items.size(); first += kItemsInAMessage) {
    const HelperEntry* helper = node.directory.helper(question.to);
    if (helper == nullptr) co_return fail(Code::kUnavailable, "the helper has gone");
    const auto some = std::span(items).subspan(first, std::min(kItemsInAMessage, items.size() - first));
    question.items.assign(some.begin(), some.end());
    const LinkId link = node.peers.link(helper->identity.address);
    Result<DoYouHave::Reply> reply = co_await node.rpc.ask(link, question, kPartnerPatience);
    if (!reply) co_return reply;
    if (reply->words.size() != some.size()) co_return fail(Code::kCorrupt, "its answer is malformed");
    all.drains |= reply->drains;
    std::ranges::move(reply->words, std::back_inserter(all.words));
  }
  co_return all;
}

}  // namespace tp
