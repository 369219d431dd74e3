#include "helper/hold/spares.hpp"

#include "common/async/side_by_side.hpp"

namespace tp {
namespace {

constexpr size_t kStepsUndoneAtOnce = 8;
constexpr Duration kProofLasts = 1s;  // As long as any partner is counted on without being asked.

HeldStripe::Member& member_of(HeldStripe& stripe, const RecordVersion& version) {
  return *std::ranges::find(stripe.members, version, &HeldStripe::Member::version);
}

}  // namespace

Spares::Spares(Node& node, Holdings& holdings, Stripes& stripes, Presence& presence, Watchlist& watchlist,
               PartnerWatch& watch, const DiskWatch& disk)
    : node_(node),
      holdings_(holdings),
      stripes_(stripes),
      presence_(presence),
      watchlist_(watchlist),
      watch_(watch),
      disk_(disk) {
  node_.serve(this, &Spares::on_release);
}

void Spares::start() {
  if (!std::exchange(running_, true)) scope_.spawn(run());
}

Task<> Spares::run() {
  while (!watchlist_.steps().empty()) {
    co_await sleep(node_.loop, kSurveyInterval);
    // Those that took the copies are fuller than this helper.
    const auto [space, room] = holdings_.room_for_new();
    if (!holdings_.crowded() && room > space / 2) continue;
    const std::set<StepName>& listed = watchlist_.steps();
    const std::vector steps(listed.begin(), listed.end());
    const auto one = [&](size_t index) { return see_to(steps[index]); };
    co_await side_by_side(node_.loop, steps.size(), kStepsUndoneAtOnce, one);
  }
  running_ = false;
}

// By record, the step's stripes that lack none. What a helper knew before it was paused shows nothing, so
// their holders must have answered lately.
std::map<RecordVersion, StripeRef> Spares::whole_stripes(const StepName& step) {
  const Instant lately = node_.loop.now() - 2 * kProofLasts;
  const auto is_there = [&](const HeldStripe::Member& member) {
    return member.is_safe() || (!member.is_missing() && presence_.answer_since(member.holder, lately));
  };
  std::map<RecordVersion, StripeRef> whole;
  for (const StripeRef& stripe : stripes_.of(step)) {
    if (stripe->is_unsound || stripe->stuck_since || stripe->rebuilding.is_under_way ||
        !std::ranges::all_of(stripe->members, is_there))
      continue;
    for (const HeldStripe::Member& member : stripe->members) whole[member.version] = stripe;
  }
  return whole;
}

// With two failures, a repair tells the parities' holders that they are not needed, so it is for good.
std::optional<Spares::Case> Spares::case_of(const HeldRef& held, const StripeRef& stripe) {
  if (held->spares.empty() || !held->is_on_disk() || held->copying.is_under_way || node_.draining() ||
      disk_.fails())
    return std::nullopt;
  if (node_.directory.failures() > 1 && (stripe || !held->parities.empty())) return std::nullopt;
  Case found{held, held->spares};
  if (stripe) {
    const HeldStripe::Member& member = member_of(*stripe, held->version);
    if (!member.is_safe() || !held->may_be_released()) return std::nullopt;
    found.stripe = stripe;
    found.witnesses = {member.holder};
  } else {
    found.witnesses = held->partners;
  }
  std::erase_if(found.witnesses, [&](Incarnation helper) {
    return helper == node_.self.incarnation || std::ranges::count(held->spares, helper) > 0 ||
           presence_.is_there(helper) == false;
  });
  if (best_cover_by(found.witnesses, node_).lack != Cover::Lack::kNothing) return std::nullopt;
  return found;
}

Task<> Spares::see_to(StepName step) {
  std::vector<Case> cases;
  std::map<Incarnation, std::vector<RecordVersion>> questions;
  std::map<RecordVersion, StripeRef> whole = whole_stripes(step);
  for (const HeldRef& held : holdings_.of(step)) {
    std::optional<Case> found = case_of(held, whole[held->version]);
    if (!found) continue;
    for (const Incarnation witness : found->witnesses) questions[witness].push_back(held->version);
    cases.push_back(std::move(*found));
  }
  if (cases.empty()) co_return;

  const Instant asked_at = node_.loop.now();
  std::map<RecordVersion, size_t> vouched;
  for (const auto& [witness, records] : questions) {
    const HelperEntry* helper = node_.directory.helper(witness);
    if (helper == nullptr) continue;
    const CountOnYou question{witness, step, records};
    const Result<CountOnYou::Reply> answer =
        co_await node_.rpc.ask(node_.peers.link(helper->identity.address), question, kProofLasts);
    if (!answer || answer->size() != records.size()) continue;
    for (size_t i = 0; i < records.size(); ++i) vouched[records[i]] += (*answer)[i] ? 1 : 0;
  }
  if (node_.loop.now() - asked_at > kProofLasts) co_return;
  whole = whole_stripes(step);
  std::erase_if(cases, [&](const Case& asked) {
    return vouched[asked.held->version] < asked.witnesses.size() ||
           case_of(asked.held, whole[asked.held->version]) != asked;
  });
  undo(step, cases);
}

void Spares::undo(const StepName& step, std::span<const Case> cases) {
  std::map<Incarnation, std::vector<RecordVersion>> releases;
  std::vector<HeldRef> own;
  for (const auto& [held, spares, witnesses, stripe] : cases) {
    held->spares.clear();
    for (const Incarnation spare : spares) {
      std::erase(held->partners, spare);
      releases[spare].push_back(held->version);
    }
    if (stripe) {
      member_of(*stripe, held->version).state = HeldStripe::Member::State::kWithHolder;
      own.push_back(held);
    } else {
      watch_.watch(witnesses);
    }
  }
  for (auto& [spare, records] : releases) {
    if (const HelperEntry* helper = node_.directory.helper(spare))
      node_.rpc.tell(node_.peers.link(helper->identity.address),
                     ReleaseSpares{spare, step, std::move(records)});
  }
  give_up(step, own);
}

CountOnYou::Reply Spares::vouch(const CountOnYou& question) {
  std::map<RecordVersion, StripeRef> whole = whole_stripes(question.step);
  CountOnYou::Reply reply;
  for (const RecordVersion& version : question.records) {
    const HeldRef held = holdings_.find(question.step, version);
    const StripeRef& stripe = whole[version];
    if (held) held->is_counted_on = true;
    const bool protects = held ? held->is_on_disk() : stripe && !member_of(*stripe, version).is_safe();
    reply.push_back(protects && !node_.draining());
  }
  return reply;
}

void Spares::on_release(const ReleaseSpares& notice, const Caller& /*caller*/) {
  if (notice.to != node_.self.incarnation) return;
  std::vector<HeldRef> records;
  for (const RecordVersion& version : notice.records) {
    const HeldRef held = holdings_.find(notice.step, version);
    if (held && held->may_be_released()) records.push_back(held);
  }
  give_up(notice.step, records);
}

void Spares::give_up(const StepName& step, std::span<const HeldRef> records) {
  if (records.empty()) return;
  node_.count("spare_released", records.size());
  holdings_.give_up(step, records, {});
}

}  // namespace tp
