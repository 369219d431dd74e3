#include "helper/hold/repair.hpp"

#include <spdlog/spdlog.h>

namespace tp {
namespace {

constexpr size_t kLeastJobs = 3;  // Under way: one to be read, one to be sent and one to be synced.
constexpr uint64_t kJobsInAWindow = 8;
constexpr uint64_t kLargestJobBytes = uint64_t{4} << 20;
constexpr Duration kLongestCopyPause = 1s;
constexpr Duration kLongestRebuildPause = 5s;  // Any news of the stripe's holders ends it.
constexpr Duration kWorthALogLine = 1s;

}  // namespace

bool Repair::Flow::has_room(Instant now) {
  return bytes < most_bytes && (jobs < kLeastJobs || bytes < window.limit(now));
}

uint64_t Repair::Flow::bytes_of_a_job(Instant now) {
  return std::clamp(window.limit(now) / kJobsInAWindow, kPieceBytes / 2, kLargestJobBytes);
}

Repair::Repair(Node& node, Holdings& holdings, Stripes& stripes, Presence& presence, Watchlist& watchlist,
               TakeOver& take_over, PassingOn& passing_on, Resends& resends, CopyElsewhere copy)
    : node_(node),
      holdings_(holdings),
      stripes_(stripes),
      presence_(presence),
      watchlist_(watchlist),
      take_over_(take_over),
      passing_on_(passing_on),
      copy_(std::move(copy)),
      planner_(node, holdings, stripes, presence, passing_on, resends),
      stripe_copier_(node, stripes, presence),
      work_(node.loop) {
  scope_.spawn(run());
}

void Repair::wake() {
  is_outdated_ = true;
  work_.ring();
}

Task<> Repair::run() {
  const auto next_plan = [this] {
    const Duration rest = kLookingRest * static_cast<int64_t>(plan_.looked_at);
    if (is_outdated_) return planned_ + rest;
    return plan_.has_more ? planned_ + std::max(rest, kLookInterval) : Instant::max();
  };
  for (;;) {
    co_await work_.until(next_plan());
    if (node_.loop.now() >= next_plan()) make_plan();
    start_jobs(plan_.urgent, urgent_);
    start_jobs(plan_.spreading, spreading_);
  }
}

void Repair::make_plan() {
  const Instant exposed_since = plan_.exposure.since;
  const std::set<StepName>& listed = watchlist_.steps();
  plan_ = planner_.plan(node_.draining() ? holdings_.steps() : std::vector(listed.begin(), listed.end()),
                        urgent_.bytes_of_a_job(node_.loop.now()));
  plan_.has_more |= node_.draining();
  for (const HeldRef& held : std::exchange(plan_.to_write, {})) watchlist_.write_after_all(held);
  planned_ = node_.loop.now();
  is_outdated_ = false;
  if (plan_.exposure.bytes == 0 && exposed_since <= planned_ - kWorthALogLine)
    spdlog::info("its blocks are protected again, after {:.1f} s", to_seconds(planned_ - exposed_since));
}

void Repair::start_jobs(std::deque<RepairJob>& jobs, Flow& flow) {
  while (!jobs.empty() && flow.has_room(node_.loop.now())) {
    RepairJob job = std::move(jobs.front());
    jobs.pop_front();
    jobs_.spawn(run_job(std::move(job), flow));
  }
}

Task<> Repair::run_job(RepairJob job, Flow& flow) {
  const Instant began = node_.loop.now();
  const uint64_t bytes = std::max(job.memory, kChunkBytes);
  flow.bytes += bytes;
  ++flow.jobs;
  bool has_moved = false;
  if (job.remedy == Remedy::kRebuild) {
    has_moved = co_await rebuild(std::move(job));
  } else if (job.remedy == Remedy::kCopyStripe) {
    has_moved = co_await copy_stripe(job.stripes.front());
  } else {
    has_moved = co_await copy_records(std::move(job));
  }
  flow.bytes -= bytes;
  --flow.jobs;
  if (has_moved) flow.window.note_delivered(node_.loop.now(), bytes, node_.loop.now() - began);
  is_outdated_ |= plan_.urgent.empty();
  work_.ring();
}

Task<bool> Repair::rebuild(RepairJob job) {
  Instant exposed_since = Instant::max();
  for (const StripeRef& stripe : job.stripes) {
    stripe->rebuilding.is_under_way = true;
    exposed_since = std::min(exposed_since, stripe->exposed_since);
  }
  const TakeOver::Choice choose = unprotected_members;
  take_over_.note_held(job.step, job.stripes);
  Sources sources(node_, holdings_, stripes_, presence_, std::nullopt);
  Result<TakeOver::Outcome> outcome = co_await take_over_.take(job.stripes, choose, sources);
  for (const StripeRef& stripe : job.stripes)
    stripe->rebuilding.end(choose(*stripe).empty(), node_.loop.now(), kLongestRebuildPause);
  if (!outcome || outcome->kept.held.empty()) co_return false;

  // They are copied while they are in memory.
  RepairJob copying{Remedy::kCopy, job.step};
  Loaded alone;
  for (size_t i = 0; i < outcome->kept.held.size(); ++i) {
    const HeldRef& held = outcome->kept.held[i];
    const Cover cover = planner_.cover_of(*held);
    if (held->copying.is_under_way || cover.lack != Cover::Lack::kCopy || cover.disks > 0) continue;
    held->exposed_since = exposed_since;
    alone.held.push_back(held);
    alone.records.push_back(std::move(outcome->kept.records[i]));
  }
  outcome->kept = {};
  copying.records = alone.held;
  if (planner_.has_helpers_besides({})) co_await copy_records(std::move(copying), std::move(alone));
  co_return true;
}

Task<bool> Repair::copy_records(RepairJob job, std::optional<Loaded> loaded) {
  Errand errand = job.remedy == Remedy::kSpread ? Errand::kSpread : Errand::kRepair;
  if (node_.draining()) errand = Errand::kPassOn;
  for (const HeldRef& held : job.records) held->copying.is_under_way = true;
  if (!loaded) {
    const std::shared_ptr<void> reading = passing_on_.note_reading();
    loaded = co_await holdings_.load(job.records);
  }
  std::vector<Holders> placed;
  if (!loaded->held.empty()) placed = co_await copy_(std::move(loaded->records), errand, job.partners);
  std::map<Holders, std::vector<HeldRef>> by_holders;
  for (size_t i = 0; i < placed.size(); ++i) {
    if (!placed[i].empty()) by_holders[placed[i]].push_back(loaded->held[i]);
  }
  for (const HeldRef& held : job.records) held->copying.end(false, node_.loop.now(), kLongestCopyPause);
  for (const auto& [holders, records] : by_holders) note_copies(job, errand, holders, records);
  co_return !by_holders.empty();
}

void Repair::note_copies(const RepairJob& job, Errand errand, const Holders& holders,
                         const std::vector<HeldRef>& records) {
  Stored stored{job.step, {}};  // While they were on their way, so that their new holders have not been told.
  for (const HeldRef& held : records) {
    held->copying.start_afresh();
    if (held->stored) stored.records.push_back(held->version);
  }
  for (const Incarnation holder : holders) {
    const HelperEntry* helper = node_.directory.helper(holder);
    if (helper != nullptr && !stored.records.empty())
      node_.rpc.tell(node_.peers.link(helper->identity.address), stored);
  }
  if (errand == Errand::kPassOn) return passing_on_.note_sent(records, holders);
  node_.count(errand == Errand::kSpread ? "record_spread" : "record_repaired", records.size());
  for (const HeldRef& held : records) held->add_partners(holders);
  const auto has_a_further_parity = [](const HeldRef& held) {
    return held->is_repair && !held->parities.empty();
  };
  if ((job.partners.empty() && std::ranges::none_of(records, has_a_further_parity)) ||
      job.partners.size() + holders.size() < node_.directory.failures())
    return;
  GivenUp notice{job.step, {}, node_.self.incarnation, {node_.self.incarnation}};
  for (const Holders& some : {job.partners, holders})
    notice.heirs.insert(notice.heirs.end(), some.begin(), some.end());
  // Holders of parity hear of it too, and then need not rebuild these records.
  std::vector<HeldRef> kept;
  std::ranges::copy_if(records, std::back_inserter(kept), std::not_fn(is_gone));
  for (const HeldRef& held : kept) notice.records.push_back(held->version);
  stripes_.note_safe(job.step, notice.records, notice.heirs, true);
  for (auto& [address, versions] : by_partner(node_.directory, kept)) {
    notice.records = std::move(versions);
    node_.rpc.tell(node_.peers.link(address), notice);
  }
}

Task<bool> Repair::copy_stripe(StripeRef stripe) {
  const Cover cover = planner_.cover_of(*stripe);
  if (cover.lack == Cover::Lack::kNothing) co_return false;
  stripe->copying.is_under_way = true;
  const bool is_copied = co_await stripe_copier_.copy(stripe, cover);
  stripe->copying.end(is_copied, node_.loop.now(), kLongestCopyPause);
  co_return is_copied;
}

}  // namespace tp
