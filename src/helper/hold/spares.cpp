#include "helper/hold/spares.hpp"

#include "common/async/side_by_side.hpp"
#include "helper/hold/copy_desk.hpp"

namespace tp {
namespace {

constexpr size_t kUndoneAtOnce = 8;

// Awaits `work(key, value)` for each of the items.
template <class Key, class Value, class Work>
Task<> for_each_of(Loop& loop, std::map<Key, Value> items, const Work& work) {
  const auto next = [&](size_t /*index*/) {
    auto item = items.extract(items.begin());
    return work(item.key(), std::move(item.mapped()));
  };
  co_await side_by_side(loop, items.size(), kUndoneAtOnce, next);
}

}  // namespace

Spares::Spares(Node& node, Holdings& holdings, Stripes& stripes, Presence& presence, PartnerWatch& watch,
               const DiskWatch& disk)
    : node_(node), holdings_(holdings), stripes_(stripes), presence_(presence), watch_(watch), disk_(disk) {
  node_.serve(this, &Spares::on_release);
}

void Spares::start() {
  if (!std::exchange(running_, true)) scope_.spawn(run());
}

// With two failures, a repair tells the parities' holders that they are not needed, so it is for good.
Task<> Spares::run() {
  const auto take_some_back = [this](Incarnation holder, std::vector<std::pair<StripeRef, size_t>> members) {
    return take_back(holder, std::move(members));
  };
  const auto release_some = [this](const std::pair<StepName, Incarnation>& place,
                                   std::vector<HeldRef> records) {
    return release(place.first, place.second, std::move(records));
  };
  while (!holdings_.batches().empty() || !stripes_.by_step().empty()) {
    co_await sleep(node_.loop, holdings_.crowded() ? kCrowdedSurveyInterval : kSurveyInterval);
    // Those that took the copies are fuller than this helper.
    const auto [space, room] = holdings_.room_for_new();
    if ((!holdings_.crowded() && room > space / 2) || node_.directory.failures() > 1 || node_.draining() ||
        disk_.fails())
      continue;
    std::map<Incarnation, std::vector<std::pair<StripeRef, size_t>>> repaired;
    for (const auto& [step, stripes] : stripes_.by_step()) {
      for (const StripeRef& stripe : stripes) {
        for (size_t i = 0; i < stripe->members.size(); ++i) {
          const HeldStripe::Member& member = stripe->members[i];
          if (member.is_safe() && member.was_missing && presence_.is_there(holder_of(member)) != false)
            repaired[holder_of(member)].emplace_back(stripe, i);
        }
      }
    }
    co_await for_each_of(node_.loop, std::move(repaired), take_some_back);
    std::map<std::pair<StepName, Incarnation>, std::vector<HeldRef>> copied;
    for (const auto& [step, batch] : holdings_.batches()) {
      for (const auto& [version, held] : batch) {
        if (has_spares(*held)) copied[{step, held->parity_holder}].push_back(held);
      }
    }
    co_await for_each_of(node_.loop, std::move(copied), release_some);
  }
  running_ = false;
}

// One that has restarted has the record once it has read it again.
Incarnation Spares::holder_of(const HeldStripe::Member& member) const {
  const HelperEntry* helper = helper_with(node_.directory, member.holder, member.disk);
  return helper != nullptr ? helper->identity.incarnation : member.holder;
}

// That needs no proof, since it drops nothing. The holder hears who has the rebuilt record.
Task<> Spares::take_back(Incarnation holder, std::vector<std::pair<StripeRef, size_t>> members) {
  DoYouHave question{holder, node_.self.incarnation};
  for (const auto& [stripe, position] : members) {
    DoYouHave::Item& item = question.items.emplace_back();
    item = {stripe->step, stripe->members[position].version};
    if (const HeldRef own = holdings_.find(item.step, item.record); own && own->is_on_disk()) {
      item.holders = own->partners_with_copies();
      std::erase_if(item.holders, [this](Incarnation other) { return presence_.is_there(other) == false; });
      item.holders.push_back(node_.self.incarnation);
    }
  }
  const Result<DoYouHave::Reply> reply = co_await ask_for_copies(node_, std::move(question));
  if (!reply || reply->drains || node_.draining()) co_return;
  for (size_t i = 0; i < members.size(); ++i) {
    const auto& [stripe, position] = members[i];
    HeldStripe::Member& member = stripe->members[position];
    const DoYouHave::Word& word = reply->words[i];
    if (!stripe->entry || word.misses_a_holder) continue;
    member.was_missing = word.has_it;
    if (word.has_it) member.state = HeldStripe::Member::State::kWithHolder;
  }
}

bool Spares::has_spares(const Held& held) {
  const auto is_there = [this](Incarnation helper) { return presence_.is_there(helper) != false; };
  return held.parity_holder != Incarnation{} && !held.stays_copied && held.is_on_disk() &&
         !held.copying.is_under_way && held.leavers.empty() &&
         std::ranges::any_of(held.partners_with_copies(), is_there) && is_there(held.parity_holder) &&
         best_cover_by({held.parity_holder}, node_).lack == Cover::Lack::kNothing;
}

// As in helper/hold/keepers.hpp, a spare stays if anyone has counted on it since before the parity was asked.
Task<> Spares::release(StepName step, Incarnation parity_holder, std::vector<HeldRef> records) {
  std::map<Incarnation, DoYouHave> looks;
  CountOnYou question{parity_holder, step};
  for (const HeldRef& held : records) {
    question.records.push_back(held->version);
    for (const Incarnation spare : held->partners_with_copies()) {
      if (presence_.is_there(spare) == false) continue;
      DoYouHave& look = looks.try_emplace(spare, DoYouHave{spare, node_.self.incarnation}).first->second;
      look.items.push_back({step, held->version});
    }
  }
  std::map<RecordVersion, std::map<Incarnation, uint32_t>> spares;  // With how often each was counted on.
  const auto look_at = [&](Incarnation spare, DoYouHave look) -> Task<> {
    const Result<DoYouHave::Reply> reply = co_await ask_for_copies(node_, look);
    for (size_t i = 0; reply && i < look.items.size(); ++i)
      spares[look.items[i].record][spare] = reply->words[i].times_counted_on;
  };
  co_await for_each_of(node_.loop, std::move(looks), look_at);

  const HelperEntry* helper = node_.directory.helper(parity_holder);
  if (helper == nullptr) co_return;
  const Instant asked = node_.loop.now();
  const Result<CountOnYou::Reply> vouched =
      co_await node_.rpc.ask(node_.peers.link(helper->identity.address), question, kProofLasts);
  if (!vouched || vouched->size() != records.size() || node_.loop.now() - asked > kProofLasts ||
      node_.draining() || disk_.fails() || node_.directory.failures() > 1)
    co_return;
  std::map<Incarnation, ReleaseSpares> releases;
  for (size_t i = 0; i < records.size(); ++i) {
    Held& held = *records[i];
    if (held.parity_holder != parity_holder || !has_spares(held)) continue;
    if (!(*vouched)[i]) {
      held.parity_holder = {};
      continue;
    }
    ++held.times_counted_on;
    for (const auto& [spare, times] : spares[held.version]) {
      held.remove_partner(spare);
      releases[spare].records.emplace_back(held.version, times);
    }
    held.add_parity(parity_holder, 0);
  }
  watch_.watch({parity_holder});
  Holders informed{node_.self.incarnation};
  for (const auto& [spare, notice] : releases) informed.push_back(spare);
  for (auto& [spare, notice] : releases) {
    if (const HelperEntry* holder = node_.directory.helper(spare))
      node_.rpc.tell(node_.peers.link(holder->identity.address),
                     ReleaseSpares{spare, informed, step, std::move(notice.records)});
  }
}

// The records that a stripe protects which lacks none. What a helper knew before it was paused shows nothing,
// so their holders must have answered lately.
std::set<RecordVersion> Spares::whole_stripes(const StepName& step) {
  const Instant lately = node_.loop.now() - 2 * kProofLasts;
  const auto is_there = [&](const HeldStripe::Member& member) {
    return member.is_safe() || (!member.is_missing() && presence_.answer_since(holder_of(member), lately));
  };
  std::set<RecordVersion> whole;
  for (const StripeRef& stripe : stripes_.of(step)) {
    if (stripe->is_unsound || stripe->stuck_since || stripe->rebuilding.is_under_way ||
        !std::ranges::all_of(stripe->members, is_there))
      continue;
    for (const HeldStripe::Member& member : stripe->members) {
      if (!member.is_safe()) whole.insert(member.version);
    }
  }
  return whole;
}

CountOnYou::Reply Spares::vouch(const CountOnYou& question) {
  const std::set<RecordVersion> whole = whole_stripes(question.step);
  CountOnYou::Reply reply;
  for (const RecordVersion& version : question.records)
    reply.push_back(whole.contains(version) && !node_.draining());
  return reply;
}

void Spares::on_release(const ReleaseSpares& notice, const Caller& /*caller*/) {
  if (notice.to != node_.self.incarnation) return;
  std::vector<HeldRef> records;
  for (const auto& [version, times_counted_on] : notice.records) {
    const HeldRef held = holdings_.find(notice.step, version);
    if (!held) continue;
    held->doubts_partners = true;  // The others may go without a word.
    if (held->times_counted_on != times_counted_on || held->owes_tidying || held->copying.is_under_way)
      continue;
    if (!held->is_repair || held->stays_copied || !stripes_.disks_relieved_of(notice.step, version).empty())
      continue;
    for (const Incarnation helper : notice.informed) held->remove_partner(helper);
    records.push_back(held);
  }
  if (records.empty()) return;
  node_.count("spare_released", records.size());
  holdings_.give_up(notice.step, records, {});
}

}  // namespace tp
