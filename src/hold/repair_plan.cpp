#include "hold/repair_plan.hpp"

#include "hold/take_over.hpp"

namespace tp {
namespace {

constexpr uint64_t kJobBytes = uint64_t{4} << 20;  // It takes nothing further once it has so many.

// The step's last job of that kind, or a new one. A stripe is copied by itself.
RepairJob& job_for(std::deque<RepairJob>& jobs, Remedy remedy, const StepName& step,
                   const Attempts& attempts) {
  const bool is_retry = attempts.failures > 0;
  for (auto job = jobs.rbegin(); remedy != Remedy::kCopyStripe && job != jobs.rend(); ++job) {
    if (job->step != step || (job->remedy == remedy && job->memory >= kJobBytes)) break;
    if (job->remedy == remedy && job->is_retry == is_retry) return *job;
  }
  return jobs.emplace_back(RepairJob{remedy, step, is_retry});
}

}  // namespace

// The store takes the oldest steps first, so repair takes the newest, and little is done twice.
RepairPlan RepairPlanner::plan(std::span<const StepName> steps, bool passes_all_on) {
  RepairPlan plan{.has_more = !steps.empty()};
  for (const auto& [step, stripes] : stripes_.by_step()) {
    for (const StripeRef& stripe : stripes) add_stripe(plan, stripe);
  }
  for (const StepName& step : steps) {
    for (const auto& [version, held] : holdings_.batches().at(step)) add_record(plan, held, passes_all_on);
  }
  std::ranges::stable_sort(plan.urgent, {}, [](const RepairJob& job) {
    return std::tuple(job.remedy == Remedy::kPassOn, job.is_retry, job.remedy, ~job.step.step);
  });
  return plan;
}

void RepairPlanner::add_stripe(RepairPlan& plan, const StripeRef& stripe) {
  const Instant now = node_.loop.now();
  const std::vector<size_t> wanted = unprotected_members(*stripe, node_);
  const std::optional<Cover> lack = lack_of(*stripe);
  ++plan.looked_at;
  plan.has_more |= !wanted.empty() || stripe->stuck_since;

  const bool lacks_one = std::ranges::any_of(stripe->members, &HeldStripe::Member::is_missing);
  const bool is_copied = stripe->is_broken() && cover_by(stripe->partners, node_, presence_) != Cover::kNone;
  uint64_t exposed = 0;
  for (const HeldStripe::Member& member : stripe->members) {
    if (lacks_one && !member.is_safe() && !(member.is_missing() && is_copied)) exposed += member.size;
  }
  note_exposure(plan, stripe->exposed_since, exposed);

  if (!wanted.empty() && stripe->rebuilding.may_begin(now) && holdings_.recovered() &&
      !holdings_.disk_full()) {
    RepairJob& job = job_for(plan.urgent, Remedy::kRebuild, stripe->step, stripe->rebuilding);
    job.stripes.push_back(stripe);
    job.memory += stripe->size * (wanted.size() + 1);  // With the parity, or one of the others.
  }
  if (lack && stripe->copying.may_begin(now) && has_other_helpers()) {
    RepairJob& job = job_for(lack == Cover::kNear ? plan.spreading : plan.urgent, Remedy::kCopyStripe,
                             stripe->step, stripe->copying);
    job.stripes.push_back(stripe);
    job.memory += stripe->size;
  }
}

void RepairPlanner::add_record(RepairPlan& plan, const HeldRef& held, bool passes_on) {
  ++plan.looked_at;
  if (held->role == Held::Role::kUnplaced) return;
  std::optional<Remedy> remedy = remedy_for(*held);
  note_exposure(plan, held->exposed_since, remedy == Remedy::kCopy ? held->size : 0);
  // A drainer counts on no earlier partner, which may be draining too and counting on this helper.
  if (!remedy && passes_on) remedy = Remedy::kPassOn;
  if (!remedy || !held->copying.may_begin(node_.loop.now()) || !has_other_helpers()) return;
  RepairJob& job =
      job_for(remedy == Remedy::kSpread ? plan.spreading : plan.urgent, *remedy, held->step, held->copying);
  job.records.push_back(held);
  job.memory += held->memory;
}

void RepairPlanner::note_exposure(RepairPlan& plan, Instant& since, uint64_t bytes) const {
  since = bytes > 0 ? std::min(since, node_.loop.now()) : Instant::max();
  plan.exposure.bytes += bytes;
  plan.exposure.since = std::min(plan.exposure.since, since);
}

std::optional<Remedy> RepairPlanner::remedy_for(const Held& held) {
  if (held.repair_due > node_.loop.now()) return std::nullopt;
  const Cover cover = cover_by(held.partners, node_, presence_);
  if (cover == Cover::kNone) return Remedy::kCopy;
  const bool spreads = cover == Cover::kNear && !node_.draining && presence_.is_there(held.packer) == false;
  return spreads ? std::optional(Remedy::kSpread) : std::nullopt;
}

std::optional<Cover> RepairPlanner::lack_of(const HeldStripe& stripe) {
  if (!stripe.entry || !stripe.stuck_since) return std::nullopt;
  if (node_.draining) return Cover::kNone;
  if (!stripe.is_broken()) return std::nullopt;
  const Cover cover = cover_by(stripe.partners, node_, presence_);
  return cover <= Cover::kNear ? std::optional(cover) : std::nullopt;
}

}  // namespace tp
