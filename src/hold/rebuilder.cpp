#include "hold/rebuilder.hpp"

#include "async/side_by_side.hpp"
#include "format/layout.hpp"
#include "node/tidy.hpp"

namespace tp {
namespace {

using Member = HeldStripe::Member;

constexpr uint64_t kRoundBytes = uint64_t{24} << 20;  // A round needs about three times this in memory.
constexpr size_t kStripesAtOnce = 16;
constexpr size_t kStepsAtOnce = 64;
constexpr size_t kStepsAtOnceWithStore = 8;  // Others need its threads too.
constexpr Duration kRebuildPause = 100ms;    // Times the attempts before.
constexpr Duration kLongestPause = 1s;
constexpr Duration kLongestPauseWithoutStore = 5s;
constexpr Duration kPoll = 20ms;
constexpr Duration kHopelessAfter = 2s;
constexpr Duration kRebuildLimit = 5s;

bool is_due(const HeldStripe& stripe) {
  return std::ranges::any_of(stripe.members, &Member::is_due) ||
         (stripe.owes_tidying && std::ranges::all_of(stripe.members, &Member::is_safe));
}

bool is_awaited(const HeldStripe& stripe) {
  return std::ranges::any_of(stripe.members, [](const Member& one) { return one.awaited && !one.is_safe(); });
}

}  // namespace

Rebuilder::Rebuilder(Node& node, Holdings& holdings, Stripes& stripes, StandIn& stand_in,
                     PartnerWatch& partners)
    : node_(node),
      holdings_(holdings),
      stripes_(stripes),
      stand_in_(stand_in),
      partners_(partners),
      work_{Bell(node.loop), Bell(node.loop)},
      changed_(node.loop) {
  for (const bool with_store : {true, false}) scope_.spawn(run(with_store));
}

void Rebuilder::wake() {
  for (const Bell& bell : work_) bell.ring();
  changed_.notify();
}

bool Rebuilder::want(const Flush& request) {
  bool any = false;
  for (const StripeRef& stripe : stripes_.of(request.step)) {
    for (Member& member : stripe->members) {
      if (member.is_safe() || !std::ranges::binary_search(request.slots, member.version.key.slot)) continue;
      any = true;
      member.awaited = true;
    }
  }
  if (any) work_[1].ring();
  return any;
}

Task<Result<>> Rebuilder::await(Flush request) {
  uint64_t rounds = good_rounds_;
  for (Instant deadline = node_.loop.now() + kRebuildLimit; want(request);) {
    if (std::exchange(rounds, good_rounds_) != good_rounds_) deadline = node_.loop.now() + kRebuildLimit;
    if (node_.loop.now() >= deadline)
      co_return fail(failure_.value_or(Error{Code::kUnavailable, "rebuilding from parity is slow"}));
    co_await changed_.until(deadline);
  }
  co_return Result<>();
}

Task<> Rebuilder::run(bool with_store) {
  for (;;) {
    const std::vector<Round> rounds = next_rounds(with_store);
    if (rounds.empty()) {
      const bool is_waiting = std::ranges::any_of(stripes_.by_step(), [&](const auto& item) {
        return std::ranges::any_of(item.second,
                                   [&](const StripeRef& one) { return has_work(*one, with_store); });
      });
      co_await work_[with_store].until(is_waiting ? node_.loop.now() + kPoll : Instant::max());
      continue;
    }
    if (with_store) store_due_ = node_.loop.now() + kStoresTurn;
    const auto see_to = [&](size_t index) -> Task<> {
      const Result<> outcome = co_await work(rounds[index]);
      note_outcome(rounds[index], outcome);
    };
    co_await side_by_side(node_.loop, rounds.size(), rounds.size(), see_to);
    if (with_store) store_due_ = Instant::max();
  }
}

void Rebuilder::note_outcome(const Round& round, const Result<>& outcome) {
  const auto is_done = [&](const StripeRef& stripe) { return !has_work(*stripe, round.with_store); };
  if (round.with_store) {
    failure_ = outcome ? std::nullopt : std::optional(outcome.error());
    if (outcome && std::ranges::any_of(round.stripes, is_done)) ++good_rounds_;
  }
  const Duration longest = round.with_store ? kLongestPause : kLongestPauseWithoutStore;
  for (const StripeRef& stripe : round.stripes) {
    auto& [attempts, rests_until] = stripe->efforts[round.with_store];
    if (!is_done(stripe)) rests_until = node_.loop.now() + std::min(kRebuildPause * attempts++, longest);
  }
  changed_.notify();
}

bool Rebuilder::has_work(const HeldStripe& stripe, bool with_store) const {
  return is_due(stripe) && (with_store || !to_take(stripe, false).empty());
}

// What an assembler awaits goes first, if the store is at hand. The rest take turns, oldest step first.
std::vector<StripeRef> Rebuilder::due_stripes(bool with_store) const {
  // Records that are only overdue must not take the room that is kept for repairs.
  const bool is_short = holdings_.full() && !node_.draining;
  std::vector<StripeRef> due;
  for (const auto& [step, stripes] : stripes_.by_step()) {
    std::ranges::copy_if(stripes, std::back_inserter(due), [&](const StripeRef& one) {
      return one->efforts[with_store].rests_until <= node_.loop.now() && has_work(*one, with_store) &&
             (!is_short || is_awaited(*one) || std::ranges::any_of(one->members, &Member::is_missing));
    });
  }
  std::ranges::stable_sort(due, {}, [&](const StripeRef& one) {
    return std::pair(with_store && !is_awaited(*one), one->efforts[with_store].rests_until);
  });
  return due;
}

// One for each of a few steps.
std::vector<Rebuilder::Round> Rebuilder::next_rounds(bool with_store) const {
  std::vector<Round> rounds;
  if (!holdings_.recovered() || (!with_store && !failure_ && node_.loop.now() < store_due_)) return rounds;
  const bool in_margin = holdings_.disk_full();
  const uint64_t most_bytes = std::min(kRoundBytes, holdings_.disk_room());
  uint64_t bytes = 0;
  for (const StripeRef& stripe : due_stripes(with_store)) {
    const bool awaited = is_awaited(*stripe);
    if (in_margin && !std::ranges::all_of(in_margin_[awaited], is_gone)) continue;
    if (with_store && !rounds.empty() && rounds.front().awaited != awaited) break;
    auto round = std::ranges::find(rounds, stripe->step, &Round::step);
    if (round == rounds.end()) {
      if (rounds.size() == (with_store ? kStepsAtOnceWithStore : kStepsAtOnce)) continue;
      round = rounds.insert(round, {stripe->step, with_store, awaited, in_margin});
    }
    round->stripes.push_back(stripe);
    bytes += stripe->size * std::max<size_t>(1, to_take(*stripe, true).size());
    if (bytes >= most_bytes || in_margin) break;
  }
  return rounds;
}

Task<Result<>> Rebuilder::work(Round round) {
  std::vector<RecordVersion> held_here;
  for (const StripeRef& stripe : round.stripes) {
    for (const Member& member : stripe->members) {
      const HeldRef held = holdings_.find(round.step, member.version);
      if (held && held->entry && member.is_due()) held_here.push_back(member.version);
    }
  }
  if (!held_here.empty()) take_over(round.step, held_here);

  std::optional<PackedBodies> packed;
  if (round.with_store) {
    Result<PackedBodies> found = co_await look_in_store(round);
    if (!found) co_return fail(found.error());
    packed = std::move(*found);
    store_due_ = node_.loop.now() + kRebuildLimit;
  }
  Sources sources(node_, holdings_, stripes_, std::move(packed));
  std::vector<Obtained> obtained;
  std::vector<StripeRef> hopeless;
  const auto see_to = [&](size_t index) -> Task<> {
    const StripeRef stripe = round.stripes[index];
    const std::vector<size_t> wanted = to_take(*stripe, round.with_store);
    std::vector<Obtained> some = co_await sources.obtain(stripe, wanted);
    const Instant now = node_.loop.now();
    if (some.size() == wanted.size()) {
      if (!stripe->owes_tidying) stripe->stuck_since.reset();
    } else {
      if (!stripe->stuck_since) stripe->stuck_since = now;
      // Each sibling can spoil one try, by going from its holder to the store after the look there.
      const bool is_certain = round.with_store && ++stripe->failures_with_store > stripe->members.size();
      if (is_certain && (node_.draining || now - *stripe->stuck_since >= kHopelessAfter))
        hopeless.push_back(stripe);
    }
    std::ranges::move(some, std::back_inserter(obtained));
  };
  co_await side_by_side(node_.loop, round.stripes.size(), kStripesAtOnce, see_to);
  const Result<> kept = co_await keep(round, std::move(obtained));
  if (!kept) co_return kept;
  for (const StripeRef& stripe : hopeless) {
    const Result<> left = co_await leave_in_store(stripe);
    if (!left) co_return left;
  }
  co_return Result<>();
}

// A pack is named after its writer, so only a stripe that is stuck needs every pack's index.
Task<Result<PackedBodies>> Rebuilder::look_in_store(const Round& round) {
  const Result<bool> published = co_await node_.in_store(Lane::kControl, tidy_if_published, round.step);
  if (!published) co_return fail(published.error());
  for (const StripeRef& stripe : round.stripes) stripe->owes_tidying = false;
  if (*published) {
    node_.count("stripes_dropped_as_published");
    for (const StripeRef& stripe : stripes_.of(round.step)) stripes_.drop(stripe);
    co_return PackedBodies();
  }
  std::set<RecordVersion> wanted;
  std::set<std::string> writers{prefix_of(node_.self.incarnation)};
  for (const StripeRef& stripe : round.stripes) {
    if (stripe->stuck_since) writers.insert("");
    for (const Member& member : stripe->members) {
      wanted.insert(member.version);
      writers.insert(prefix_of(member.holder));
      for (const Incarnation heir : member.heirs) writers.insert(prefix_of(heir));
      if (const HelperEntry* helper = helper_with(node_.directory, member.holder, member.disk))
        writers.insert(prefix_of(helper->identity.incarnation));
    }
  }
  Result<PackedBodies> packed =
      co_await node_.in_store(Lane::kControl, find_packed, round.step, wanted, writers);
  if (!packed) co_return packed;
  std::vector<RecordVersion> stored;
  for (const auto& [version, place] : *packed) stored.push_back(version);
  stripes_.note_safe(round.step, stored);
  co_return packed;
}

// While the store is down, it takes only those that would otherwise be left unprotected.
std::vector<size_t> Rebuilder::to_take(const HeldStripe& stripe, bool with_store) const {
  std::vector<size_t> positions;
  for (size_t i = 0; i < stripe.members.size(); ++i) {
    const Member& member = stripe.members[i];
    if (member.is_safe()) continue;
    if (stripe.is_broken() || member.is_missing() || (member.is_due() && (with_store || node_.draining)))
      positions.push_back(i);
  }
  return positions;
}

Task<Result<>> Rebuilder::keep(const Round& round, std::vector<Obtained> obtained) {
  if (obtained.empty()) co_return Result<>();
  std::vector<Record> records;
  std::vector<RecordVersion> versions;
  versions.reserve(obtained.size());
  for (Obtained& one : obtained)
    versions.push_back(version_of(records.emplace_back(std::move(one.record)).header));
  const Inbox<Result<>> synced(node_.loop);
  std::vector<HeldRef> added = holdings_.add(std::move(records), synced.sink());
  if (round.in_margin) in_margin_[round.awaited] = std::move(added);
  const Result<> outcome = co_await synced;
  if (!outcome) co_return outcome;
  for (size_t i = 0; i < obtained.size(); ++i) {
    const HeldRef held = holdings_.find(round.step, versions[i]);
    if (!held || obtained[i].holder.value_or(node_.self.incarnation) == node_.self.incarnation) continue;
    held->add_partners({*obtained[i].holder});
    partners_.watch(held->partners);
  }
  take_over(round.step, versions);
  co_return Result<>();
}

// Those that are synced here no longer need their stripe.
void Rebuilder::take_over(const StepName& step, const std::vector<RecordVersion>& versions) {
  std::vector<HeldRef> records;
  std::vector<RecordVersion> safe;
  for (const RecordVersion& version : versions) {
    const HeldRef held = holdings_.find(step, version);
    if (!held || !held->entry) continue;
    records.push_back(held);
    safe.push_back(version);
  }
  stand_in_.rescue(step, records);
  stripes_.note_safe(step, safe);
}

// Two of its records are out of reach. If one comes back, the step's assembler can still rebuild the other.
Task<Result<>> Rebuilder::leave_in_store(StripeRef held) {
  if (!is_due(*held)) co_return Result<>();
  const Result<Stripe> stripe = co_await stripes_.load(held);
  if (!stripe && stripe.error().code != Code::kCorrupt) co_return fail(stripe.error());
  if (stripe) {
    const std::string name =
        fmt::format("{}{}{}", prefix_of(node_.self.incarnation), ++last_name_, layout::kStripeSuffix);
    held->owes_tidying = true;
    ++puts_;
    last_put_ = node_.loop.now();
    const Result<> written =
        co_await node_.in_store(Lane::kBulk, put_step_file, held->step, name, encode_stripe(*stripe));
    --puts_;
    if (!written) co_return written;
  }
  node_.count(stripe ? "stripe_left_in_store" : "record_damaged");
  stripes_.abandon(held);
  co_return Result<>();
}

}  // namespace tp
