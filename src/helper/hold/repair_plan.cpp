#include "helper/hold/repair_plan.hpp"

#include "helper/hold/take_over.hpp"

namespace tp {
namespace {

constexpr Duration kAnothersTurn = 1s;
constexpr Duration kCopysTurn = kSendersTurn + kAnothersTurn;  // Then the store may be quicker.

// The step's last job of that kind, or a new one. A stripe is copied by itself.
RepairJob& job_for(std::deque<RepairJob>& jobs, uint64_t job_bytes, Remedy remedy, const StepName& step,
                   const Attempts& attempts, bool is_anothers = false, const Holders& partners = {}) {
  const bool is_retry = attempts.failures > 0;
  for (auto job = jobs.rbegin(); remedy != Remedy::kCopyStripe && job != jobs.rend(); ++job) {
    const bool is_alike = job->remedy == remedy && job->partners == partners;
    if (job->step != step || (is_alike && job->memory >= job_bytes)) break;
    if (is_alike && job->is_retry == is_retry && job->is_anothers == is_anothers) return *job;
  }
  return jobs.emplace_back(RepairJob{remedy, step, is_retry, is_anothers, partners});
}

}  // namespace

// The store takes the oldest steps first, so repair takes the newest, and little is done twice. Likewise
// it begins at the other end with what is another helper's to repair.
RepairPlan RepairPlanner::plan(std::span<const StepName> steps, uint64_t job_bytes) {
  RepairPlan plan{.job_bytes = job_bytes, .bears = node_.directory.failures(), .has_more = !steps.empty()};
  for (const auto& [step, stripes] : stripes_.by_step()) {
    for (const StripeRef& stripe : stripes) add_stripe(plan, stripe);
  }
  for (const StepName& step : steps) {
    for (const auto& [version, held] : holdings_.batches().at(step)) add_record(plan, held);
  }
  std::ranges::stable_sort(plan.urgent, {}, [](const RepairJob& job) {
    return std::tuple(job.remedy == Remedy::kPassOn, job.is_retry, job.is_anothers, job.partners.size(),
                      job.remedy, job.is_anothers ? job.step.step : ~job.step.step);
  });
  return plan;
}

void RepairPlanner::add_stripe(RepairPlan& plan, const StripeRef& stripe) {
  const Instant now = node_.loop.now();
  const std::vector<size_t> wanted = unprotected_members(*stripe);
  const Cover cover = cover_of(*stripe);
  ++plan.looked_at;
  plan.has_more |= !wanted.empty() || stripe->stuck_since || stripe->is_outdated;
  const auto relies_on_it = [this](const HeldStripe::Member& member) {
    return !member.is_safe() && member.copies < node_.directory.failures();
  };
  if (stripe->is_outdated && std::ranges::any_of(stripe->members, relies_on_it))
    plan.bears = std::min<size_t>(plan.bears, 1);

  const size_t missing = std::ranges::count_if(stripe->members, &HeldStripe::Member::is_missing);
  Holders fellows;  // That make up for them.
  for (const Incarnation fellow : stripe->fellows) {
    if (missing > 0 && !stripe->is_broken() && presence_.is_there(fellow) != false) fellows.push_back(fellow);
  }
  const size_t parities = stripe->is_unsound ? 0 : std::min(fellows.size() + 1, kMaxStripeRows);
  const size_t spare = parities - std::min(parities, missing);
  uint64_t exposed = 0;
  for (const HeldStripe::Member& member : stripe->members) {
    if ((missing == 0 && !stripe->is_unsound) || member.is_safe()) continue;
    const bool is_all_there_is = member.is_missing() && stripe->is_broken();
    const size_t bears = is_all_there_is ? cover_by(stripe->partners, node_, presence_).disks : spare;
    plan.bears = std::min(plan.bears, bears);
    if (bears == 0) exposed += member.size;
  }
  note_exposure(plan, stripe->exposed_since, exposed);

  for (const size_t position : wanted) {
    const HeldStripe::Member& member = stripe->members[position];
    if (!member.is_missing() || !stripe->is_broken()) plan.to_take += member.size + kLeastRecordBytes;
  }
  stripe->lacks_since = wanted.empty() ? Instant::max() : std::min(stripe->lacks_since, now);
  const bool is_anothers = falls_to_one_of(fellows, stripe->hash);
  if (!wanted.empty() && !resends_.awaits_a_record(stripe) && stripe->rebuilding.may_begin(now) &&
      holdings_.recovered() && !holdings_.disk_full() &&
      (!is_anothers || now - stripe->lacks_since >= kAnothersTurn)) {
    RepairJob& job =
        job_for(plan.urgent, plan.job_bytes, Remedy::kRebuild, stripe->step, stripe->rebuilding, is_anothers);
    job.stripes.push_back(stripe);
    job.memory +=
        stripe->size * (wanted.size() + 1 + fellows.size());  // With a parity, or one of the others.
  }
  if (cover.lack != Cover::Lack::kNothing && stripe->copying.may_begin(now) &&
      has_helpers_besides(cover.partners)) {
    RepairJob& job = job_for(cover.lack == Cover::Lack::kDomain ? plan.spreading : plan.urgent,
                             plan.job_bytes, Remedy::kCopyStripe, stripe->step, stripe->copying);
    job.stripes.push_back(stripe);
    job.memory += stripe->size;
  }
}

void RepairPlanner::add_record(RepairPlan& plan, const HeldRef& held) {
  const Instant now = node_.loop.now();
  ++plan.looked_at;
  if (held->recovered && held->partners.empty()) plan.bears = 0;
  if (held->role == Held::Role::kUnplaced) {  // Its receipt is from before the pool was set to bear more.
    plan.bears = std::min<size_t>(plan.bears, 1);
    return;
  }
  Cover cover = cover_of(*held);
  const bool lacks_a_copy = cover.lack == Cover::Lack::kCopy;
  const size_t parities =
      lacks_a_copy ? std::min<size_t>(parities_of(*held), node_.directory.failures() - 1) : 0;
  const size_t bears = std::max(cover.partners.size(), parities);
  if (cover.lack != Cover::Lack::kNothing) plan.bears = std::min(plan.bears, bears);
  note_exposure(plan, held->exposed_since, lacks_a_copy && bears == 0 ? held->size : 0);
  if (node_.draining()) return pass_on(plan, held, lacks_a_copy);

  if (!held->leavers.empty()) cover = cover_without(*held, held->leavers);
  const bool needs_a_copy = cover.lack == Cover::Lack::kCopy;
  held->lacks_since = needs_a_copy ? std::min(held->lacks_since, now) : Instant::max();
  const bool spreads = cover.lack == Cover::Lack::kDomain &&
                       (!held->leavers.empty() || presence_.is_there(held->packer) == false);
  if (!needs_a_copy && !spreads) return;
  const bool has_no_copy_soon = spreads || held->copying.failures > 0 ||
                                now - held->lacks_since >= kCopysTurn || !has_helpers_besides(cover.partners);
  if (held->awaits_a_copy && has_no_copy_soon) plan.to_write.push_back(held);
  if (lacks_a_copy && !held->is_repair && resends_.awaits_a_parity(held)) return;
  const bool is_anothers = needs_a_copy && falls_to_one_of(cover.partners, held->version.bytes);
  if (is_anothers && now - held->lacks_since < kAnothersTurn) return;
  if (!held->copying.may_begin(now) || !has_helpers_besides(cover.partners)) return;
  const Remedy remedy = lacks_a_copy ? Remedy::kCopy : spreads ? Remedy::kSpread : Remedy::kPassOn;
  RepairJob& job = job_for(spreads ? plan.spreading : plan.urgent, plan.job_bytes, remedy, held->step,
                           held->copying, is_anothers, cover.partners);
  job.records.push_back(held);
  job.memory += held->memory;
}

// What the store may be about to take comes last, so that the link carries little twice.
void RepairPlanner::pass_on(RepairPlan& plan, const HeldRef& held, bool lacks_a_copy) {
  if (!held->copying.may_begin(node_.loop.now()) || !has_helpers_besides({})) return;
  const std::optional<PassingOn::Order> order = passing_on_.order_for(*held);
  if (!order) return;
  RepairJob& job = job_for(plan.urgent, plan.job_bytes, lacks_a_copy ? Remedy::kCopy : Remedy::kPassOn,
                           held->step, held->copying, order->is_again || held->is_in_a_pack, order->partners);
  job.records.push_back(held);
  job.memory += held->memory;
}

// Helpers that could each repair a thing draw lots, alike, so that they share the work. The others stand in
// after kAnothersTurn, once their own work is done: the winner may not know of the lack.
bool RepairPlanner::falls_to_one_of(const Holders& others, uint64_t lot) const {
  const auto draw = [lot](Incarnation helper) { return static_cast<uint64_t>(helper) ^ lot; };
  return std::ranges::any_of(others,
                             [&](Incarnation other) { return draw(other) < draw(node_.self.incarnation); });
}

void RepairPlanner::note_exposure(RepairPlan& plan, Instant& since, uint64_t bytes) const {
  since = bytes > 0 ? std::min(since, node_.loop.now()) : Instant::max();
  plan.exposure.bytes += bytes;
  plan.exposure.since = std::min(plan.exposure.since, since);
}

// Parities of different stripes do not add up, and after a loss only such may be left.
size_t RepairPlanner::parities_of(const Held& held) {
  std::set<uint32_t> rows;
  bool has_lost_one = false;
  for (const auto& [holder, row] : held.parities) {
    const bool is_lost = presence_.is_there(holder) == false;
    has_lost_one |= is_lost;
    if (!is_lost) rows.insert(row);
  }
  return has_lost_one && held.is_in_several_stripes ? std::min<size_t>(rows.size(), 1) : rows.size();
}

Cover RepairPlanner::cover_of(const Held& held) { return cover_without(held, {}); }

// A copy and a parity do not add up: two records of a stripe may each be copied to the other's helper.
// Nor do parities protect a record that was rebuilt, or release a drainer, which must hear of copies.
Cover RepairPlanner::cover_without(const Held& held, const Holders& leavers) {
  const bool is_striped =
      !held.is_repair && leavers.empty() && parities_of(held) >= node_.directory.failures();
  if (held.repair_due > node_.loop.now() || is_striped) return {};
  Holders partners = held.partners_with_copies();
  for (const Incarnation leaver : leavers) std::erase(partners, leaver);
  return cover_by(partners, node_, presence_);
}

Cover RepairPlanner::cover_of(const HeldStripe& stripe) {
  // If it is at its own limit, so are the others, and they need their room for records.
  const bool is_full = node_.draining() ? holdings_.disk_full() : holdings_.only_disk_is_short();
  if (!stripe.entry || (!stripe.stuck_since && !stripe.finds_no_room && !is_full)) return {};
  if (node_.draining() && (stripe.stuck_since || !unprotected_members(stripe).empty()))
    return {Cover::Lack::kCopy};
  return stripe.lacks_a_record() ? cover_by(stripe.partners, node_, presence_) : Cover();
}

bool RepairPlanner::has_helpers_besides(const Holders& partners) const {
  return node_.directory.ring().size() >
         (node_.draining() ? node_.directory.failures() : 1 + partners.size());
}

}  // namespace tp
