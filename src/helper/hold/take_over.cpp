#include "helper/hold/take_over.hpp"

#include "common/async/side_by_side.hpp"

namespace tp {
namespace {

constexpr size_t kStripesAtOnce = 16;

static_assert(kMaxStripeRows == 2, "a fellow has the one other row");

void trim_to(uint64_t room, std::vector<Obtained>& obtained) {
  size_t count = 0;
  for (uint64_t bytes = 0; count < obtained.size() && bytes < room; ++count)
    bytes += obtained[count].record.header.body_size();
  obtained.resize(count);
}

}  // namespace

std::vector<size_t> unprotected_members(const HeldStripe& stripe) {
  // Their holders count on each helper that has the stripe, so each takes them over.
  const bool takes_all = stripe.protects_nothing() || stripe.is_left_to_drainer;
  std::vector<size_t> positions;
  for (size_t i = 0; i < stripe.members.size(); ++i) {
    const HeldStripe::Member& member = stripe.members[i];
    if (!member.is_safe() && (takes_all || member.is_missing())) positions.push_back(i);
  }
  return positions;
}

void TakeOver::note_held(const StepName& step, std::span<const StripeRef> stripes) {
  std::vector<HeldRef> records;
  for (const StripeRef& stripe : stripes) {
    for (const HeldStripe::Member& member : stripe->members) {
      const HeldRef held = holdings_.find(step, member.version);
      if (held && held->is_on_disk() && member.is_due()) records.push_back(held);
    }
  }
  for (const HeldRef& held : records) ++held->times_counted_on;
  adopt(step, records);
}

Task<Result<TakeOver::Outcome>> TakeOver::take(std::vector<StripeRef> stripes, Choice choose,
                                               Sources& sources, bool may_overfill) {
  Outcome outcome;
  std::vector<Obtained> obtained;
  const auto see_to = [&](size_t index) -> Task<> {
    const StripeRef stripe = stripes[index];
    const std::vector<size_t> wanted = choose(*stripe);
    std::vector<Obtained> some = co_await sources.obtain(stripe, wanted);
    if (some.size() < wanted.size()) {
      if (!stripe->stuck_since) stripe->stuck_since = node_.loop.now();
      outcome.stuck.push_back(stripe);
    } else if (!stripe->owes_tidying) {
      stripe->stuck_since.reset();
    }
    std::ranges::move(some, std::back_inserter(obtained));
  };
  co_await side_by_side(node_.loop, stripes.size(), kStripesAtOnce, see_to);
  // Meanwhile some may have been stored, or taken over by another task.
  std::set<RecordVersion> needed;
  for (const StripeRef& stripe : stripes) {
    for (const HeldStripe::Member& member : stripe->members) {
      if (!member.is_safe()) needed.insert(member.version);
    }
  }
  std::erase_if(obtained,
                [&](const Obtained& one) { return !needed.contains(version_of(one.record.header)); });
  if (!may_overfill) trim_to(holdings_.disk_room(), obtained);
  if (obtained.empty()) co_return outcome;
  Result<Loaded> kept = co_await keep(stripes.front()->step, std::move(obtained));
  for (const StripeRef& stripe : stripes) stripe->finds_no_room = !kept;
  if (!kept) co_return fail(kept.error());
  outcome.kept = std::move(*kept);
  co_return outcome;
}

// A write that hangs is not awaited, nor followed by others. Its records are still adopted if it ends.
Task<Result<Loaded>> TakeOver::keep(StepName step, std::vector<Obtained> obtained) {
  const Error hangs{Code::kUnavailable, "its disk does not take the rebuilt records"};
  if (hung_writes_ > 0) co_return fail(hangs);
  std::vector<Record> records;
  records.reserve(obtained.size());
  for (const Obtained& one : obtained) records.push_back(one.record);
  const Inbox<Result<>> synced(node_.loop);
  const std::vector<HeldRef> added = holdings_.add(std::move(records), synced.sink());
  for (const HeldRef& held : added) held->is_repair = true;
  const std::optional<Result<>> outcome = co_await synced.within(kPartnerPatience);
  if (outcome) {
    // It fails as a whole if a drainer has meanwhile left one of them to keepers.
    Loaded kept = adopt_synced(step, std::move(obtained));
    co_return *outcome || !kept.held.empty() ? Result<Loaded>(std::move(kept)) : fail(outcome->error());
  }
  scope_.spawn(adopt_late(step, std::move(obtained), synced));
  for (const HeldRef& held : added) {
    if (node_.draining() && !held->entry) holdings_.drop(held);
  }
  co_return fail(hangs);
}

Task<> TakeOver::adopt_late(StepName step, std::vector<Obtained> obtained, Inbox<Result<>> synced) {
  ++hung_writes_;
  co_await synced;
  --hung_writes_;
  adopt_synced(step, std::move(obtained));
}

Loaded TakeOver::adopt_synced(const StepName& step, std::vector<Obtained> obtained) {
  Loaded kept;
  for (Obtained& one : obtained) {
    const HeldRef held = holdings_.find(step, version_of(one.record.header));
    if (!held || !held->is_on_disk()) continue;
    if (one.holder && one.holder != node_.self.incarnation) held->add_partners({*one.holder});
    kept.held.push_back(held);
    kept.records.push_back(std::move(one.record));
  }
  adopt(step, kept.held);
  return kept;
}

// Records that are synced here no longer need their stripe.
void TakeOver::adopt(const StepName& step, std::span<const HeldRef> records) {
  if (records.empty()) return;
  std::vector<RecordVersion> versions;
  versions.reserve(records.size());
  for (const HeldRef& held : records) versions.push_back(held->version);
  // The holders of the other parities are to hear when the records are safe.
  const std::set<RecordVersion> adopted(versions.begin(), versions.end());
  for (const StripeRef& stripe : stripes_.of(step)) {
    for (const HeldStripe::Member& member : stripe->members) {
      if (stripe->fellows.empty() || !adopted.contains(member.version)) continue;
      for (const Incarnation fellow : stripe->fellows)
        holdings_.find(step, member.version)->add_parity(fellow, 1 - stripe->row);
    }
  }
  watchlist_.rescue_from_a_loss(step, records);
  stripes_.note_safe(step, versions);
}

}  // namespace tp
