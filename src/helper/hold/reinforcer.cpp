#include "helper/hold/reinforcer.hpp"

#include <ranges>

#include "common/async/side_by_side.hpp"
#include "helper/hold/copy_desk.hpp"
#include "helper/hold/sources.hpp"

namespace tp {
namespace {

constexpr uint64_t kMostJobBytes = uint64_t{4} << 20;
constexpr size_t kJobsAtOnce = 4;
constexpr size_t kMostFailedJobs = 2 * kJobsAtOnce;  // In a round. Then the others are most likely full.

}  // namespace

void Reinforcer::start() {
  if (!std::exchange(running_, true)) scope_.spawn(run());
}

Task<> Reinforcer::run() {
  while (!node_.draining() && (holdings_.count() > 0 || !stripes_.by_step().empty())) {
    co_await sleep(node_.loop, kSurveyInterval);
    if (!is_time()) continue;
    std::vector<Job> jobs = plan();
    size_t failed = 0;
    const auto see_to = [&](size_t index) -> Task<> {
      if (!is_time() || failed >= kMostFailedJobs) co_return;
      Job& job = jobs[index];
      Task<bool> work = job.stripe ? add_parity(job.stripe) : add_copies(std::move(job));
      const bool is_done = co_await work;
      if (!is_done) ++failed;
    };
    co_await side_by_side(node_.loop, jobs.size(), kJobsAtOnce, see_to);
  }
  running_ = false;
}

bool Reinforcer::is_time() const {
  return holdings_.needs_reinforcing() && !node_.draining() && !write_back_.intake_is_pressed() &&
         !repair_is_busy_();
}

bool Reinforcer::has_waited(Instant since) const {
  return node_.loop.now() - since >= (write_back_.is_stuck() ? kProofLasts : kLongestYield);
}

// The store takes the oldest steps first.
std::vector<Reinforcer::Job> Reinforcer::plan() {
  std::vector<Job> jobs;
  for (const auto& [step, stripes] : stripes_.by_step() | std::views::reverse) {
    for (const StripeRef& stripe : stripes) {
      if (has_waited(stripe->since) && lacks_a_parity(*stripe)) jobs.push_back({.stripe = stripe});
    }
  }
  for (const auto& [step, batch] : holdings_.batches() | std::views::reverse) {
    std::map<Incarnation, size_t> open;  // Positions of the jobs that take more.
    for (const auto& [version, held] : batch) {
      const std::optional<Incarnation> partner = has_waited(held->since) ? lone_partner(*held) : std::nullopt;
      if (!partner) continue;
      const auto [position, is_new] = open.try_emplace(*partner, jobs.size());
      Job& job = is_new ? jobs.emplace_back(Job{.partner = *partner}) : jobs[position->second];
      job.records.push_back(held);
      if ((job.memory += held->memory) >= kMostJobBytes) open.erase(position);
    }
  }
  return jobs;
}

// Only if the third copy is this helper's to make: it is the packer's, or else falls by lot.
std::optional<Incarnation> Reinforcer::lone_partner(const Held& held) {
  const auto is_away = [this](Incarnation helper) { return presence_.is_there(helper) == false; };
  Holders partners = held.partners_with_copies();
  std::erase_if(partners, is_away);
  const bool has_parity = !held.is_repair && !std::ranges::all_of(held.parities | std::views::keys, is_away);
  if (partners.size() != 1 || has_parity || !held.is_on_disk() ||
      !node_.directory.is_active(partners.front()) || held.packer == partners.front())
    return std::nullopt;
  const auto draw = [&](Incarnation helper) { return static_cast<uint64_t>(helper) ^ held.version.bytes; };
  const bool is_packer = held.packer == Incarnation{} && !held.recovered;
  return is_packer || draw(node_.self.incarnation) < draw(partners.front()) ? std::optional(partners.front())
                                                                            : std::nullopt;
}

bool Reinforcer::lacks_a_parity(const HeldStripe& stripe) {
  const auto is_there = [this](Incarnation helper) { return presence_.is_there(helper) != false; };
  return stripe.entry && stripe.is_surveyed && !stripe.is_unsound && !stripe.stuck_since &&
         !stripe.lacks_a_record() && !std::ranges::all_of(stripe.members, &HeldStripe::Member::is_safe) &&
         std::ranges::none_of(stripe.fellows, is_there);
}

Task<bool> Reinforcer::add_copies(Job job) {
  std::erase_if(job.records, [&](const HeldRef& held) { return lone_partner(*held) != job.partner; });
  Loaded loaded = co_await holdings_.load(job.records);
  if (loaded.held.empty()) co_return true;
  const StepName step = loaded.held.front()->step;
  for (const HeldRef& held : loaded.held) held->is_reinforced = true;
  const Holders partners{job.partner};
  const std::vector<Holders> placed = co_await copy_(std::move(loaded.records), Errand::kReinforce, partners);
  std::map<Incarnation, std::vector<DoYouHave::Item>> news;
  std::map<Incarnation, Stored> stored;  // While they were on their way.
  for (size_t i = 0; i < placed.size(); ++i) {
    Held& held = *loaded.held[i];
    if (placed[i].empty()) continue;
    const Incarnation third = placed[i].front();
    if (held.stored) stored.try_emplace(third, Stored{step}).first->second.records.push_back(held.version);
    if (is_gone(loaded.held[i])) continue;
    held.add_partners({third});
    node_.count("record_reinforced");
    DoYouHave::Item item{step, held.version, {node_.self.incarnation, job.partner, third}};
    item.is_reinforced = true;
    news[job.partner].push_back(item);
    news[third].emplace_back(item).is_third = true;
  }
  for (const auto& [holder, notice] : stored) {
    if (const HelperEntry* helper = node_.directory.helper(holder))
      node_.rpc.tell(node_.peers.link(helper->identity.address), notice);
  }
  for (auto& [holder, items] : news) {
    DoYouHave question{holder, node_.self.incarnation, DoYouHave::Purpose::kCount, std::move(items)};
    co_await ask_for_copies(node_, std::move(question));
  }
  co_return !news.empty();
}

Task<bool> Reinforcer::add_parity(StripeRef stripe) {
  const std::optional<Identity> fellow =
      lacks_a_parity(*stripe) ? stripe_copier_.choose_fellow(*stripe) : std::nullopt;
  if (!fellow) co_return true;
  Sources sources(node_, holdings_, stripes_, presence_, std::nullopt);
  const Result<Stripe> other = co_await sources.other_parity(stripe);
  if (!other || !stripe->entry) co_return true;  // Most likely the store has taken one of its records.
  const bool is_taken = co_await stripe_copier_.give_to_fellow(*fellow, *other);
  if (!is_taken) co_return false;
  add_partners(stripe->fellows, {fellow->incarnation});
  node_.count("stripe_reinforced");
  co_return true;
}

}  // namespace tp
