#include "helper/hold/rebuilder.hpp"

#include "common/async/side_by_side.hpp"
#include "helper/node/tidy.hpp"

namespace tp {
namespace {

using Member = HeldStripe::Member;

constexpr uint64_t kRoundBytes = uint64_t{24} << 20;  // A round needs about three times this in memory.
constexpr size_t kStepsAtOnce = 8;                    // Others need the store's threads too.
constexpr Duration kLongestStorePause = 1s;
constexpr Duration kPoll = 20ms;
constexpr Duration kHopelessAfter = 2s;
constexpr Duration kRebuildLimit = 5s;

bool is_due(const StripeRef& stripe) {
  return std::ranges::any_of(stripe->members, &Member::is_due) ||
         (stripe->owes_tidying && std::ranges::all_of(stripe->members, &Member::is_safe));
}

bool is_awaited(const HeldStripe& stripe) {
  return std::ranges::any_of(stripe.members, [](const Member& one) { return one.awaited && !one.is_safe(); });
}

}  // namespace

Rebuilder::Rebuilder(Node& node, Holdings& holdings, Stripes& stripes, Presence& presence,
                     TakeOver& take_over, StoreRoom& room, ShardWatch& shards, LateFiles& late_files,
                     Resends& resends)
    : node_(node),
      holdings_(holdings),
      stripes_(stripes),
      presence_(presence),
      take_over_(take_over),
      room_(room),
      shards_(shards),
      late_files_(late_files),
      resends_(resends),
      work_(node.loop),
      changed_(node.loop) {
  scope_.spawn(run());
}

void Rebuilder::wake() {
  work_.ring();
  changed_.notify();
}

std::vector<Member*> Rebuilder::members_for(const Flush& request) const {
  std::vector<Member*> members;
  for (const StripeRef& stripe : stripes_.of(request.step)) {
    for (Member& member : stripe->members) {
      if (!member.is_safe() && std::ranges::binary_search(request.slots, member.version.key.slot))
        members.push_back(&member);
    }
  }
  return members;
}

bool Rebuilder::want(const Flush& request) {
  const std::vector<Member*> members = members_for(request);
  for (Member* member : members) member->awaited = true;
  if (!members.empty()) work_.ring();
  return !members.empty();
}

Task<Result<>> Rebuilder::await(Flush request) {
  co_await resends_.flush_successors(request);
  uint64_t rounds = good_rounds_;
  for (Instant deadline = node_.loop.now() + kRebuildLimit; want(request);) {
    if (std::exchange(rounds, good_rounds_) != good_rounds_) deadline = node_.loop.now() + kRebuildLimit;
    if (node_.loop.now() >= deadline)
      co_return fail(failure_.value_or(Error{Code::kUnavailable, "rebuilding from parity is slow"}));
    co_await changed_.until(deadline);
  }
  co_return Result<>();
}

Task<> Rebuilder::run() {
  for (;;) {
    const std::vector<Round> rounds = next_rounds();
    if (rounds.empty()) {
      const bool is_waiting = std::ranges::any_of(
          stripes_.by_step(), [](const auto& item) { return std::ranges::any_of(item.second, is_due); });
      co_await work_.until(is_waiting ? node_.loop.now() + kPoll : Instant::max());
      continue;
    }
    const auto see_to = [&](size_t index) -> Task<> {
      const Result<> outcome = co_await work(rounds[index]);
      note_outcome(rounds[index], outcome);
    };
    co_await side_by_side(node_.loop, rounds.size(), rounds.size(), see_to);
  }
}

void Rebuilder::note_outcome(const Round& round, const Result<>& outcome) {
  failure_ = outcome ? std::nullopt : std::optional(outcome.error());
  if (outcome && !std::ranges::all_of(round.stripes, is_due)) ++good_rounds_;
  for (const StripeRef& stripe : round.stripes)
    stripe->storing.end(!is_due(stripe), node_.loop.now(), kLongestStorePause);
  changed_.notify();
}

// What an assembler awaits goes first. The rest take turns, oldest step first, unless repair has them in
// hand.
std::vector<StripeRef> Rebuilder::due_stripes() const {
  // Records that are only overdue must not take the room that is kept for repairs.
  const bool is_short = holdings_.full() && !node_.draining();
  const auto is_ready = [&](const StripeRef& one) {
    if (!one->storing.may_begin(node_.loop.now()) || !is_due(one) || resends_.awaits_a_record(one))
      return false;
    return is_awaited(*one) || (!one->rebuilding.is_under_way &&
                                (!is_short || std::ranges::any_of(one->members, &Member::is_missing)));
  };
  std::vector<StripeRef> due;
  for (const auto& [step, stripes] : stripes_.by_step())
    std::ranges::copy_if(stripes, std::back_inserter(due), is_ready);
  std::ranges::stable_sort(
      due, {}, [](const StripeRef& one) { return std::pair(!is_awaited(*one), one->storing.rests_until); });
  return due;
}

// One for each of a few steps.
std::vector<Rebuilder::Round> Rebuilder::next_rounds() const {
  std::vector<Round> rounds;
  if (!holdings_.recovered()) return rounds;
  const bool in_margin = holdings_.disk_full();
  const uint64_t most_bytes = std::min(kRoundBytes, holdings_.disk_room());
  uint64_t bytes = 0;
  for (const StripeRef& stripe : due_stripes()) {
    const bool awaited = is_awaited(*stripe);
    if (in_margin && !std::ranges::all_of(in_margin_[awaited], is_gone)) continue;
    if (!rounds.empty() && rounds.front().awaited != awaited) break;
    auto round = std::ranges::find(rounds, stripe->step, &Round::step);
    if (round == rounds.end()) {
      if (rounds.size() == kStepsAtOnce) continue;
      round = rounds.insert(round, {stripe->step, awaited, in_margin});
    }
    round->stripes.push_back(stripe);
    bytes += stripe->size * std::max<size_t>(1, to_take(*stripe).size());
    if (bytes >= most_bytes || in_margin) break;
  }
  return rounds;
}

Task<Result<>> Rebuilder::work(Round round) {
  take_over_.note_held(round.step, round.stripes);
  Result<PackedBodies> packed = co_await look_in_store(round);
  if (!packed) co_return fail(packed.error());
  Sources sources(node_, holdings_, stripes_, presence_, std::move(*packed));
  const TakeOver::Choice choose = std::bind_front(&Rebuilder::to_take, this);
  Result<TakeOver::Outcome> outcome =
      co_await take_over_.take(round.stripes, choose, sources, round.in_margin);
  if (!outcome) co_return fail(outcome.error());
  if (round.in_margin && !outcome->kept.held.empty()) in_margin_[round.awaited] = outcome->kept.held;
  outcome->kept = {};
  for (const StripeRef& stripe : outcome->stuck) {
    // Each sibling can spoil one try, by going from its holder to the store after the look there.
    if (++stripe->failures_with_store <= stripe->members.size() || !stripe->stuck_since) continue;
    if (!node_.draining() && node_.loop.now() - *stripe->stuck_since < kHopelessAfter) continue;
    const Result<> left = co_await leave_in_store(stripe);
    if (!left) co_return left;
  }
  co_return Result<>();
}

// A pack is named after its writer, so only a stripe that has failed here needs every pack's index.
Task<Result<PackedBodies>> Rebuilder::look_in_store(const Round& round) {
  const Result<bool> published = co_await node_.in_store(Lane::kControl, tidy_if_published, round.step);
  if (!published) co_return fail(published.error());
  for (const StripeRef& stripe : round.stripes) stripe->owes_tidying = false;
  if (*published) {
    node_.count("stripes_dropped_as_published");
    for (const StripeRef& stripe : stripes_.of(round.step)) stripes_.drop_as_published(stripe);
    co_return PackedBodies();
  }
  std::set<RecordVersion> wanted;
  std::set<std::string> writers{prefix_of(node_.self.incarnation)};
  for (const StripeRef& stripe : round.stripes) {
    if (stripe->failures_with_store > 0) writers.insert("");
    for (const Member& member : stripe->members) {
      wanted.insert(member.version);
      writers.insert(prefix_of(member.holder));
      for (const Incarnation heir : member.heirs) writers.insert(prefix_of(heir));
      if (const HelperEntry* helper = helper_with(node_.directory, member.holder, member.disk))
        writers.insert(prefix_of(helper->identity.incarnation));
    }
  }
  Result<PackedBodies> packed =
      co_await shards_.around_silent_shards(Lane::kBulk, find_packed_but_on, round.step, wanted, writers);
  if (!packed) co_return packed;
  std::vector<RecordVersion> stored;
  for (const auto& [version, place] : *packed) {
    if (place.is_safe) stored.push_back(version);
  }
  stripes_.note_safe(round.step, stored);
  co_return packed;
}

std::vector<size_t> Rebuilder::to_take(const HeldStripe& stripe) const {
  std::vector<size_t> positions = unprotected_members(stripe);
  for (size_t i = 0; i < stripe.members.size(); ++i) {
    if (stripe.members[i].is_due() && std::ranges::count(positions, i) == 0) positions.push_back(i);
  }
  return positions;
}

// Too much of the stripe is out of reach. If that comes to the store too, the assembler can still rebuild the
// rest.
Task<Result<>> Rebuilder::leave_in_store(StripeRef held) {
  const Result<bool> has_room = co_await room_.make_for(held->step, held->size, false);
  if (!has_room) co_return fail(has_room.error());
  if (!*has_room) co_return fail(Code::kUnavailable, "the store's ballast is being written");
  if (!is_due(held)) co_return Result<>();
  const Result<Stripe> stripe = co_await stripes_.load(held);
  if (!stripe && stripe.error().code != Code::kCorrupt) co_return fail(stripe.error());
  if (stripe) {
    const std::string name = shards_.name_on_a_shard(
        fmt::format("{}{}{}", prefix_of(node_.self.incarnation), ++last_name_, ending_of(*stripe)),
        held->size);
    held->owes_tidying = true;
    const std::shared_ptr<void> writing = late_files_.note_write(held->step);
    const Result<> written =
        co_await node_.in_store(Lane::kBulk, put_step_file, held->step, name, encode_stripe(*stripe));
    if (!written) co_return written;
  }
  node_.count(stripe ? "stripe_left_in_store" : "record_damaged");
  stripes_.abandon(held);
  co_return Result<>();
}

}  // namespace tp
