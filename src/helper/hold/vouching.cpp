#include "helper/hold/vouching.hpp"

#include "common/protocol/tuning.hpp"
#include "helper/hold/pack_rules.hpp"

namespace tp {
namespace {

class Confirmation {
 public:
  Confirmation(Node& node, Presence& presence, StepName step, std::vector<HeldBlock> blocks, Instant came)
      : node_(node), presence_(presence), step_(std::move(step)), blocks_(std::move(blocks)), came_(came) {}

  Task<std::vector<bool>> run(Instant deadline) {
    for (bool listens = false;;) {
      look();
      const Instant now = node_.loop.now();
      const auto count = static_cast<size_t>(std::ranges::count(confirmed_, true));
      // Where the vote or other holders were slow, so are sound ones.
      if (count > 0) deadline = std::min(deadline, now + std::max(kLeastLate, kLateFactor * (now - came_)));
      if (count == blocks_.size() || now >= deadline) co_return confirmed_;
      if (!std::exchange(listens, true)) scope_.spawn(listen());
      co_await changed_.until(deadline);
    }
  }

 private:
  Task<> listen() {
    for (;;) {
      co_await presence_.news(node_.loop.now() + kQueueSlack);
      changed_.ring();
    }
  }

  [[nodiscard]] std::optional<AreYouThere::Reply> answer_of(Incarnation holder) const {
    return presence_.answer_since(holder, began_);
  }

  // Any holder but the first may have only parity.
  [[nodiscard]] bool is_vouched_for(const Holders& holders) const {
    return std::ranges::any_of(holders, [&](Incarnation holder) {
      const std::optional<AreYouThere::Reply> answer = answer_of(holder);
      return answer ? holder == holders.front() || !answer->has_parity : presence_.has_drained(holder);
    });
  }

  void look() {
    const bool first_holders_are_late = node_.loop.now() - began_ >= kQueueSlack;
    std::map<Incarnation, std::vector<size_t>> of_parity;
    for (size_t i = 0; i < blocks_.size(); ++i) {
      confirmed_[i] = confirmed_[i] || is_vouched_for(blocks_[i].holders);
      if (confirmed_[i]) continue;
      const Holders& holders = blocks_[i].holders;
      const bool first_is_overdue = presence_.is_overdue(holders.front());
      for (const Incarnation holder : holders) {
        presence_.ask(holder, began_);
        if (holder == holders.front() || !presence_.has_had_parity(holder) || being_asked_.contains(holder))
          continue;
        if (answer_of(holder) ? first_holders_are_late : first_is_overdue && !presence_.is_overdue(holder))
          of_parity[holder].push_back(i);
      }
    }
    for (auto& [holder, positions] : of_parity) scope_.spawn(ask_for(holder, std::move(positions)));
  }

  Task<> ask_for(Incarnation holder, std::vector<size_t> positions) {
    being_asked_.insert(holder);
    CanYouGive question{holder, step_, {}};
    for (const size_t position : positions) question.keys.push_back(blocks_[position].key);
    const LinkId link = node_.peers.link(node_.directory.helper(holder)->identity.address);
    const Result<std::vector<bool>> answer = co_await node_.rpc.ask(link, question, kAnswerBy);
    node_.count("parity_asked_for_a_commit");
    for (size_t i = 0; answer && i < std::min(positions.size(), answer->size()); ++i) {
      if ((*answer)[i]) confirmed_[positions[i]] = true;
    }
    changed_.ring();
    co_await sleep(node_.loop, kLookInterval);
    being_asked_.erase(holder);
  }

  Node& node_;
  Presence& presence_;
  StepName step_;
  std::vector<HeldBlock> blocks_;
  std::vector<bool> confirmed_ = std::vector<bool>(blocks_.size());
  Instant came_;
  Instant began_ = node_.loop.now();
  std::set<Incarnation> being_asked_;
  Bell changed_{node_.loop};
  Scope scope_;
};

bool can_give(Presence& presence, const Holdings& holdings, const Stripes& stripes, const StepName& step,
              const RecordKey& key, Instant since) {
  const std::vector<HeldRef> records = holdings.find(step, {&key, 1});
  if (std::ranges::any_of(records, &Held::is_on_disk)) return true;
  const auto answers = [&](Incarnation helper) {
    presence.ask(helper, since);
    return presence.answer_since(helper, since).has_value();
  };
  const auto is_away = [&](const HeldStripe::Member& member) {
    if (member.is_safe() || presence.has_drained(member.holder)) return false;
    return !answers(member.holder) || member.is_missing();
  };
  bool is_needed = false;
  for (const StripeRef& stripe : stripes.of(step)) {
    const auto own = std::ranges::find(stripe->members, key, [](const auto& one) { return one.version.key; });
    if (own == stripe->members.end()) continue;
    is_needed = true;
    if (own->is_safe() || std::ranges::count_if(stripe->members, is_away) <=
                              (stripe->is_unsound ? 0 : 1) + std::ranges::count_if(stripe->fellows, answers))
      return true;
  }
  return !is_needed && records.empty() && !stripes.was_abandoned(step, key);
}

}  // namespace

Task<std::vector<bool>> confirm_blocks(Node& node, Presence& presence, StepName step,
                                       std::vector<HeldBlock> blocks, Instant came, Instant deadline) {
  Confirmation confirmation(node, presence, std::move(step), std::move(blocks), came);
  co_return co_await confirmation.run(deadline);
}

Task<> answer_can_give(Node& node, Presence& presence, const Holdings& holdings, const Stripes& stripes,
                       CanYouGive question, Caller caller) {
  const Instant since = node.loop.now();
  std::vector<bool> given(question.keys.size());
  for (Instant deadline = node.loop.now() + kMostLate;;) {
    for (size_t i = 0; i < given.size(); ++i)
      given[i] = given[i] || can_give(presence, holdings, stripes, question.step, question.keys[i], since);
    if (std::ranges::count(given, true) > 0) deadline = std::min(deadline, node.loop.now() + kQueueSlack);
    if (std::ranges::count(given, false) == 0 || node.loop.now() >= deadline) break;
    co_await presence.news(deadline);
  }
  caller.reply(given);
}

}  // namespace tp
