#include "helper/hold/passing_on.hpp"

#include "common/protocol/tuning.hpp"
#include "helper/hold/copy_desk.hpp"

namespace tp {
namespace {

constexpr Duration kAskingPause = 50ms;

bool has(const Holders& helpers, Incarnation helper) { return std::ranges::count(helpers, helper) > 0; }

}  // namespace

void PassingOn::start() {
  moved_ = last_unsent_ = node_.loop.now();
  scope_.spawn(run());
}

Task<> PassingOn::run() {
  for (;;) {
    const size_t looked_at = node_.directory.ring().size() > node_.directory.failures() ? look() : 0;
    co_await sleep(node_.loop, kRetryPause + kLookingRest * static_cast<int64_t>(looked_at));
    co_await news_.within(looked_at > 0 ? kAskingPause : kLookInterval);
  }
}

// On full links that takes seconds, and doing others' work again would only add to their load.
bool PassingOn::is_stalled() const { return node_.loop.now() - moved_ >= kPartnerPatience; }

bool PassingOn::is_late(Incarnation helper) {
  return asked_[helper].is_awaited && node_.loop.now() - asked_[helper].when >= kMostLate;
}

std::shared_ptr<void> PassingOn::note_reading() {
  return {nullptr, [this, reading = readings_.insert(node_.loop.now())](void* /*nothing*/) {
            readings_.erase(reading);
          }};
}

bool PassingOn::disk_is_late() const {
  return !readings_.empty() && node_.loop.now() - *readings_.begin() >= kMostLate;
}

bool PassingOn::stays(Incarnation helper) {
  return helper != node_.self.incarnation && node_.directory.is_active(helper) && !asked_[helper].drains &&
         presence_.is_there(helper) != false;
}

// A pool with few domains may have no room in the last of them, so one try at that is enough.
std::optional<Holders> PassingOn::enough_of(const std::vector<KnownCopy>& copies, const RecordVersion& record,
                                            bool has_tried) {
  const Directory& pool = node_.directory;
  if (copies.size() <= pool.failures()) return std::nullopt;
  Keepers keepers = choose_keepers(copies, record, pool, pool.failures() + 1);
  const bool are_apart = keepers.domains >= std::min<size_t>(pool.failures() + 1, pool.domain_count());
  if (keepers.holders.size() <= pool.failures() || (!are_apart && (!has_tried || pool.view().keeps_apart)))
    return std::nullopt;
  return std::move(keepers.holders);
}

std::vector<KnownCopy> PassingOn::expected_copies(const Held& held, const Search& search) {
  std::vector<KnownCopy> copies = search.keepers;
  for (const Holders& helpers : {held.partners_with_copies(), search.leads}) {
    for (const Incarnation helper : helpers) {
      if (std::ranges::count(copies, helper, &KnownCopy::holder) == 0 && !has(search.without, helper) &&
          stays(helper) && !is_late(helper))
        copies.push_back({helper});
    }
  }
  return copies;
}

size_t PassingOn::look() {
  ++looks_;
  Questions questions;
  std::map<StepName, Found> found;
  size_t looked_at = holdings_.count();
  for (const auto& [step, batch] : holdings_.batches()) {
    for (const auto& [version, held] : batch) look_at(held, found[step], questions);
  }
  for (const auto& [step, stripes] : stripes_.by_step()) {
    for (const StripeRef& stripe : stripes) {
      looked_at += stripe->members.size();
      for (const HeldStripe::Member& member : stripe->members) look_at(step, member, found[step], questions);
    }
  }
  for (const auto& [step, records] : found) release(step, records);
  for (auto& [step, searches] : searches_)
    std::erase_if(searches, [this](const auto& item) { return item.second.look != looks_; });
  std::erase_if(searches_, [](const auto& item) { return item.second.empty(); });
  for (auto& [helper, items] : questions)
    scope_.spawn(ask({helper, node_.self.incarnation, DoYouHave::Purpose::kDrain, std::move(items)}));
  return looked_at;
}

void PassingOn::look_at(const HeldRef& held, Found& found, Questions& questions) {
  if (!held->entry) return;
  Search& search = searches_[held->step][held->version];
  search.look = looks_;
  std::erase_if(search.keepers, [this](const KnownCopy& copy) { return !stays(copy.holder); });
  if (const std::optional<Holders> keepers =
          enough_of(search.keepers, held->version, search.sent.has_value())) {
    held->add_partners(*keepers);
    return found[*keepers].push_back(held->version);
  }
  const Holders partners = held->partners_with_copies();
  const auto drains_too = [this](Incarnation partner) {
    return !stays(partner) && presence_.is_there(partner) != false;
  };
  const bool cannot_send = held->copying.failures > 0 || disk_is_late() || is_stalled();
  if (!search.sent && !cannot_send) last_unsent_ = node_.loop.now();
  // A partner that drains too replaces its own copy, unless it is much slower at that than this helper.
  const bool is_their_turn =
      node_.loop.now() - last_unsent_ < kMostLate && std::ranges::any_of(partners, drains_too);
  const bool awaits_a_word =
      expected_copies(*held, search).size() > std::max<size_t>(search.keepers.size(), 1);
  const bool wants_copies = (cannot_send || (search.sent && !is_their_turn)) && !awaits_a_word;
  DoYouHave::Item item{held->step, held->version, {}, wants_copies};
  if (held->is_on_disk()) item.holders.push_back(node_.self.incarnation);
  pursue(std::move(item), search, partners, questions);
}

void PassingOn::look_at(const StepName& step, const HeldStripe::Member& member, Found& found,
                        Questions& questions) {
  if (member.is_safe()) return;
  Search& search = searches_[step][member.version];
  if (std::exchange(search.look, looks_) == looks_) return;
  std::erase_if(search.keepers, [this](const KnownCopy& copy) { return !stays(copy.holder); });
  if (const std::optional<Holders> keepers = enough_of(search.keepers, member.version, true))
    return found[*keepers].push_back(member.version);
  Holders holders;
  if (const HelperEntry* holder = helper_with(node_.directory, member.holder, member.disk))
    holders.push_back(holder->identity.incarnation);
  pursue({step, member.version, {}, true}, search, std::move(holders), questions);
}

// A keeper is asked again only for the copies that it is to make.
void PassingOn::pursue(DoYouHave::Item item, Search& search, Holders candidates, Questions& questions) {
  for (const KnownCopy& copy : search.keepers) item.holders.push_back(copy.holder);
  item.is_for_good = true;
  if (item.wants_copies) item.without = search.without;
  for (const Incarnation lead : search.leads) {
    if (!has(candidates, lead)) candidates.push_back(lead);
  }
  for (const Incarnation helper : candidates) {
    const Asked& asked = asked_[helper];
    if (asked.is_awaited || node_.loop.now() < asked.when + kAskingPause ||
        helper == node_.self.incarnation || node_.directory.helper(helper) == nullptr ||
        (!item.wants_copies && has(item.holders, helper)))
      continue;
    questions[helper].push_back(item);
  }
}

Task<> PassingOn::ask(DoYouHave question) {
  Asked& asked = asked_[question.to];
  asked.when = node_.loop.now();
  asked.is_awaited = true;
  const Result<DoYouHave::Reply> reply = co_await ask_for_copies(node_, question);
  asked.is_awaited = false;
  asked.drains |= reply && reply->drains;
  for (size_t i = 0; i < question.items.size(); ++i) {
    const auto step = searches_.find(question.items[i].step);
    if (step == searches_.end() || !step->second.contains(question.items[i].record)) continue;
    Search& search = step->second.at(question.items[i].record);
    const auto is_asked = [&](const KnownCopy& copy) { return copy.holder == question.to; };
    const bool was_keeper = std::erase_if(search.keepers, is_asked) > 0;
    if (!reply || !reply->words[i].has_it) {
      if (!has(search.without, question.to)) on_order();
      add_partners(search.without, {question.to});
      continue;
    }
    std::erase(search.without, question.to);
    add_partners(search.leads, reply->words[i].partners);
    search.keeper_fails |= reply->words[i].fails_to_copy;
    search.keepers.push_back({question.to, reply->words[i].is_repair});
    add_partners(search.leads, {question.to});
    if (!was_keeper && !asked.drains) moved_ = node_.loop.now();
  }
  news_.ring();
}

void PassingOn::release(const StepName& step, const Found& found) {
  for (const auto& [keepers, versions] : found) {
    std::vector<HeldRef> records;
    for (const RecordVersion& version : versions) {
      if (const HeldRef held = holdings_.find(step, version)) records.push_back(held);
    }
    if (!records.empty()) node_.count("record_passed_to_peers", records.size());
    if (records.size() < versions.size()) node_.count("parity_replaced_by_copies");
    holdings_.leave_to(step, records, keepers);
    stripes_.note_safe(step, versions, keepers);
  }
}

std::optional<PassingOn::Order> PassingOn::order_for(const Held& held) {
  Search& search = searches_[held.step][held.version];
  Order order{{}, search.sent.has_value()};
  std::vector<KnownCopy> copies = expected_copies(held, search);
  const bool is_overdue = search.sent && is_stalled() && node_.loop.now() - *search.sent >= kPartnerPatience;
  if (search.sent && !copies.empty() && !search.keeper_fails && !is_overdue) return std::nullopt;
  if (enough_of(copies, held.version, order.is_again)) return std::nullopt;
  Keepers keepers =
      choose_keepers(std::move(copies), held.version, node_.directory, node_.directory.failures() + 1);
  order.partners = std::move(keepers.holders);
  order.partners.resize(std::min<size_t>(order.partners.size(), node_.directory.failures()));
  std::ranges::sort(order.partners);
  return order;
}

void PassingOn::note_sent(std::span<const HeldRef> records, const Holders& holders) {
  for (const HeldRef& held : records) {
    if (is_gone(held)) continue;
    held->add_partners(holders);
    Search& search = searches_[held->step][held->version];
    search.sent = node_.loop.now();
    for (const Incarnation holder : holders) std::erase(search.without, holder);
  }
  news_.ring();
}

}  // namespace tp
