#include "helper/hold/vouching.hpp"

#include "common/protocol/tuning.hpp"
#include "helper/hold/pack_rules.hpp"

namespace tp {
namespace {

// One holder's answer confirms a block, and each question costs both helpers as much as a small block does.
// So the other holders are asked only if the likeliest has not answered in this time.
constexpr Duration kTimeForOneHolder = kQueueSlack / 10;

// Whether each record of the step that the forwarding note may be about is still with a helper that has
// answered since then. Heirs may have heirs. At each handing on, too few of them must be silent to have had
// all copies.
bool heirs_are_there(Node& node, Presence& presence, const ForwardingNote& forwarding_note,
                     const StepName& step, Instant since) {
  std::set<Incarnation> seen;
  size_t silent = 0;
  std::set<std::string> silent_domains;
  uint32_t least_copies = UINT32_MAX;
  uint32_t least_domains = UINT32_MAX;
  for (std::vector<ForwardingNote> open{forwarding_note}; !open.empty();) {
    const ForwardingNote next = std::move(open.back());
    open.pop_back();
    if (!next.covers(step)) continue;
    least_copies = std::min(least_copies, next.least_copies);
    least_domains = std::min(least_domains, next.least_domains);
    for (const Incarnation heir : next.heirs) {
      if (!seen.insert(heir).second) continue;
      if (const ForwardingNote* its = presence.forwarding_note_of(heir, since)) {
        open.push_back(*its);
        continue;
      }
      presence.ask(heir, since);
      const HelperEntry* helper = node.directory.helper(heir);
      ++silent;
      silent_domains.insert(helper != nullptr ? helper->identity.domain : fmt::format("/{}", silent));
    }
  }
  return silent < least_copies || silent_domains.size() < least_domains;
}

// Whether helpers, or their heirs, have shown since some moment that they have what they took of one step.
// It is good until the next wait.
class Witnesses {
 public:
  Witnesses(Node& node, Presence& presence, const StepName& step, Instant since)
      : node_(node), presence_(presence), step_(step), since_(since) {}

  bool stands_for_all(Incarnation helper) {
    const auto [known, is_new] = known_.try_emplace(helper);
    if (!is_new) return known->second;
    const ForwardingNote* forwarding_note = helper == node_.self.incarnation
                                                ? &presence_.own_forwarding_note()
                                                : presence_.forwarding_note_of(helper, since_);
    if (forwarding_note == nullptr) presence_.ask(helper, since_);
    return known->second = forwarding_note != nullptr &&
                           heirs_are_there(node_, presence_, *forwarding_note, step_, since_);
  }

 private:
  Node& node_;
  Presence& presence_;
  const StepName& step_;
  Instant since_;
  std::map<Incarnation, bool> known_;
};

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
      co_await changed_.until(
          now < began_ + kTimeForOneHolder ? std::min(began_ + kTimeForOneHolder, deadline) : deadline);
    }
  }

 private:
  Task<> listen() {
    for (;;) {
      co_await presence_.news(node_.loop.now() + kQueueSlack);
      changed_.ring();
    }
  }

  [[nodiscard]] const AreYouThere::Reply* answer_of(Incarnation holder) const {
    return presence_.answer_since(holder, began_);
  }

  // Any holder but the first may have only parity. One that has left records is asked for the very block.
  [[nodiscard]] bool is_vouched_for(const Holders& holders, Witnesses& witnesses) const {
    const auto has_it = [&](Incarnation holder) {
      const AreYouThere::Reply* answer = answer_of(holder);
      return answer != nullptr && (holder == holders.front() || !answer->has_parity) &&
             !answer->forwarding_note.covers(step_);
    };
    const auto has_seen_to_it = [&](Incarnation holder) {
      return presence_.has_drained(holder) && witnesses.stands_for_all(holder);
    };
    return std::ranges::any_of(holders, has_it) || std::ranges::any_of(holders, has_seen_to_it);
  }

  // Of the holders whose answer alone should do: this helper, or one that is asked for other blocks, or the
  // first. Empty once all are to be asked.
  std::optional<Incarnation> likeliest_of(const Holders& holders) {
    if (node_.loop.now() - began_ >= kTimeForOneHolder) return std::nullopt;
    const auto cost = [&](Incarnation holder) {
      const bool is_doubtful =
          presence_.is_overdue(holder) || (holder != holders.front() && presence_.has_had_parity(holder));
      return std::tuple(is_doubtful, holder != node_.self.incarnation, !likeliest_.contains(holder));
    };
    const Incarnation holder = *std::ranges::min_element(holders, {}, cost);
    if (std::get<0>(cost(holder)) || answer_of(holder) != nullptr) return std::nullopt;
    return *likeliest_.insert(holder).first;
  }

  void look() {
    const bool first_holders_are_late = node_.loop.now() - began_ >= kQueueSlack;
    Witnesses witnesses(node_, presence_, step_, began_);
    std::map<Incarnation, std::vector<size_t>> to_ask;
    for (size_t i = 0; i < blocks_.size(); ++i) {
      confirmed_[i] = confirmed_[i] || is_vouched_for(blocks_[i].holders, witnesses);
      if (confirmed_[i]) continue;
      const Holders& holders = blocks_[i].holders;
      const bool first_is_overdue = presence_.is_overdue(holders.front());
      const std::optional<Incarnation> likeliest = likeliest_of(holders);
      for (const Incarnation holder : holders) {
        if (likeliest.value_or(holder) == holder) presence_.ask(holder, began_);
        if (being_asked_.contains(holder)) continue;
        const bool has_answered = answer_of(holder) != nullptr;
        bool is_due = has_answered;
        if (holder != holders.front() && presence_.has_had_parity(holder))
          is_due = has_answered ? first_holders_are_late : first_is_overdue && !presence_.is_overdue(holder);
        if (is_due) to_ask[holder].push_back(i);
      }
    }
    for (auto& [holder, positions] : to_ask) scope_.spawn(ask_for(holder, std::move(positions)));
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
  std::set<Incarnation> likeliest_;
  std::set<Incarnation> being_asked_;
  Bell changed_{node_.loop};
  Scope scope_;
};

bool can_give(Witnesses& witnesses, Incarnation self, const Holdings& holdings, const Stripes& stripes,
              const StepName& step, const RecordKey& key) {
  const std::vector<HeldRef> records = holdings.find(step, {&key, 1});
  if (std::ranges::any_of(records, &Held::is_on_disk)) return true;
  const auto answers = std::bind_front(&Witnesses::stands_for_all, &witnesses);
  const auto is_away = [&](const HeldStripe::Member& member) {
    return member.is_safe() ? !answers(self) : !answers(member.holder) || member.is_missing();
  };
  bool is_needed = false;
  for (const StripeRef& stripe : stripes.of(step)) {
    const auto own = std::ranges::find(stripe->members, key, [](const auto& one) { return one.version.key; });
    if (own == stripe->members.end()) continue;
    is_needed = true;
    // Several fellows have the same row: one may have been replaced, and have come back.
    const int parities =
        (stripe->is_unsound ? 0 : 1) + (std::ranges::any_of(stripe->fellows, answers) ? 1 : 0);
    if ((own->is_safe() && answers(self)) || std::ranges::count_if(stripe->members, is_away) <= parities)
      return true;
  }
  return !is_needed && records.empty() && !stripes.was_abandoned(step, key) && answers(self);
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
    Witnesses witnesses(node, presence, question.step, since);
    for (size_t i = 0; i < given.size(); ++i) {
      given[i] = given[i] || can_give(witnesses, node.self.incarnation, holdings, stripes, question.step,
                                      question.keys[i]);
    }
    if (std::ranges::count(given, true) > 0) deadline = std::min(deadline, node.loop.now() + kQueueSlack);
    if (std::ranges::count(given, false) == 0 || node.loop.now() >= deadline) break;
    co_await presence.news(deadline);
  }
  caller.reply(given);
}

}  // namespace tp
