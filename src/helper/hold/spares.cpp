#include "helper/hold/spares.hpp"

#include <ranges>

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

Task<> Spares::run() {
  const auto release_some = [this](const std::pair<StepName, Askers>& place, std::vector<HeldRef> records) {
    return release(place.first, place.second, std::move(records));
  };
  while (!holdings_.batches().empty() || !stripes_.by_step().empty()) {
    co_await sleep(node_.loop, holdings_.crowded() ? kCrowdedSurveyInterval : kSurveyInterval);
    co_await for_each_of(node_.loop, repaired_members(), std::bind_front(&Spares::ask_after, this));
    stripes_.drop_spent();
    if (!undoes_repairs()) continue;
    std::map<std::pair<StepName, Askers>, std::vector<HeldRef>> copied;
    for (const auto& [step, batch] : holdings_.batches()) {
      for (const auto& [version, held] : batch) {
        if (has_spares(*held)) copied[{step, askers_of(*held)}].push_back(held);
      }
    }
    co_await for_each_of(node_.loop, std::move(copied), release_some);
  }
  running_ = false;
}

// Those that took the copies are fuller than this helper.
bool Spares::undoes_repairs() const {
  const auto [space, room] = holdings_.room_for_new();
  return (holdings_.crowded() || room <= space / 2) && !node_.draining() && !disk_.fails();
}

// By their holders. A stripe that is kept only for their sake must hear when they have gone to the store.
std::map<Incarnation, Spares::Members> Spares::repaired_members() {
  std::map<Incarnation, Members> repaired;
  const bool undoes = undoes_repairs();
  for (const auto& [step, stripes] : stripes_.by_step()) {
    for (const StripeRef& stripe : stripes) {
      const bool is_idle = std::ranges::all_of(stripe->members, &HeldStripe::Member::is_safe);
      bool has_a_holder = false;
      for (size_t i = 0; i < stripe->members.size() && (undoes || is_idle); ++i) {
        const HeldStripe::Member& member = stripe->members[i];
        if (!member.is_safe() || !member.may_return || presence_.is_there(holder_of(member)) == false)
          continue;
        repaired[holder_of(member)].emplace_back(stripe, i);
        has_a_holder = true;
      }
      for (HeldStripe::Member& member : stripe->members) member.may_return &= has_a_holder || !is_idle;
    }
  }
  return repaired;
}

// With two failures, a lone parity would only rebuild what has copies. A restart forgets the fellows.
bool Spares::may_have_all_parities(const HeldStripe& stripe) {
  const auto is_back = [&](const HelperEntry* helper) {
    const auto is_fellow = [&](Incarnation life) { return std::ranges::count(stripe.fellows, life) > 0; };
    return (is_fellow(helper->identity.incarnation) || std::ranges::any_of(helper->former, is_fellow)) &&
           presence_.is_there(helper->identity.incarnation) != false;
  };
  if (node_.directory.failures() == 1) return true;
  return stripe.fellows.empty() ? !stripe.is_outdated : std::ranges::any_of(node_.directory.ring(), is_back);
}

// One that has restarted has the record once it has read it again.
Incarnation Spares::holder_of(const HeldStripe::Member& member) const {
  const HelperEntry* helper = helper_with(node_.directory, member.holder, member.disk);
  return helper != nullptr ? helper->identity.incarnation : member.holder;
}

// To take a record back needs no proof, since it drops nothing. The holder hears who has the rebuilt record.
Task<> Spares::ask_after(Incarnation holder, Members members) {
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
  const bool undoes = undoes_repairs();
  for (size_t i = 0; i < members.size(); ++i) {
    const auto& [stripe, position] = members[i];
    HeldStripe::Member& member = stripe->members[position];
    const DoYouHave::Word& word = reply->words[i];
    if (!stripe->entry || word.misses_a_holder) continue;
    member.may_return = word.has_it;
    if (word.has_it && undoes && may_have_all_parities(*stripe))
      member.state = HeldStripe::Member::State::kWithHolder;
  }
  stripes_.on_change();
}

// Those of one stripe that are there.
Spares::Askers Spares::askers_of(const Held& held) {
  Askers askers;
  for (uint32_t row = 0; row < kMaxStripeRows; ++row) {
    const auto [helper, stripe] = held.askers.at(row);
    if (helper != Incarnation{} && presence_.is_there(helper) != false &&
        (askers.empty() || held.askers.front().stripe == stripe))
      askers[helper] = row;
  }
  return askers;
}

bool Spares::are_enough(const Askers& askers) const {
  const auto helpers = askers | std::views::keys;
  return best_cover_by({helpers.begin(), helpers.end()}, node_).lack == Cover::Lack::kNothing;
}

bool Spares::has_spares(const Held& held) {
  const auto is_there = [this](Incarnation helper) { return presence_.is_there(helper) != false; };
  return !held.stays_copied && held.is_on_disk() && !held.copying.is_under_way && held.leavers.empty() &&
         std::ranges::any_of(held.partners_with_copies(), is_there) && are_enough(askers_of(held));
}

// As in helper/hold/keepers.hpp, a spare stays if anyone has counted on it since before the parities were
// asked.
Task<> Spares::release(StepName step, Askers askers, std::vector<HeldRef> records) {
  std::map<Incarnation, DoYouHave> looks;
  CountOnYou question{{}, step};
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

  const Instant asked = node_.loop.now();
  std::vector<Askers> vouchers(records.size());
  const auto hear = [&](Incarnation asker, uint32_t row) -> Task<> {
    const HelperEntry* helper = node_.directory.helper(asker);
    if (helper == nullptr) co_return;
    question.to = asker;
    const Result<CountOnYou::Reply> vouched =
        co_await node_.rpc.ask(node_.peers.link(helper->identity.address), question, kProofLasts);
    for (size_t i = 0; vouched && vouched->size() == records.size() && i < records.size(); ++i) {
      if ((*vouched)[i]) vouchers[i][asker] = row;
      if (!(*vouched)[i] && records[i]->askers.at(row).helper == asker) records[i]->askers.at(row) = {};
    }
  };
  co_await for_each_of(node_.loop, askers, hear);
  if (node_.loop.now() - asked > kProofLasts || node_.draining() || disk_.fails()) co_return;
  std::map<Incarnation, ReleaseSpares> releases;
  for (size_t i = 0; i < records.size(); ++i) {
    Held& held = *records[i];
    if (!has_spares(held) || askers_of(held) != vouchers[i]) continue;
    ++held.times_counted_on;
    held.is_repair = false;  // It is the stripe's own copy again.
    for (const auto& [spare, times] : spares[held.version]) {
      held.remove_partner(spare);
      releases[spare].records.emplace_back(held.version, times);
    }
    // Any other holder of a parity may take the record for safe by its copies.
    for (const auto& [holder, row] : std::exchange(held.parities, {})) held.remove_partner(holder);
    for (const auto& [holder, row] : vouchers[i]) held.add_parity(holder, row);
  }
  for (const auto& [holder, row] : askers) watch_.watch({holder});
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
    return member.is_safe() ||
           (!member.is_missing() && presence_.answer_since(holder_of(member), lately) != nullptr);
  };
  const auto answers = [this](Incarnation fellow) { return presence_.is_there(fellow) == true; };
  std::set<RecordVersion> whole;
  for (const StripeRef& stripe : stripes_.of(step)) {
    const bool is_alone = node_.directory.failures() > 1 && std::ranges::none_of(stripe->fellows, answers);
    if (is_alone || stripe->is_unsound || stripe->stuck_since || stripe->rebuilding.is_under_way ||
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
    // A restart forgets which copies are repair's. But a stripe asks after its own at once.
    const bool is_in_a_stripe =
        std::ranges::any_of(held->askers, [](const Held::Asker& one) { return one.helper != Incarnation{}; });
    const bool is_spare = held->is_repair || ((held->recovered || held->is_reinforced) && !is_in_a_stripe);
    if (!is_spare || held->stays_copied || !stripes_.disks_relieved_of(notice.step, version).empty())
      continue;
    for (const Incarnation helper : notice.informed) held->remove_partner(helper);
    held->is_repair = true;
    records.push_back(held);
  }
  if (records.empty()) return;
  node_.count("spare_released", records.size());
  holdings_.give_up(notice.step, records, {});
}

}  // namespace tp
