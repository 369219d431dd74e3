#include "common/place/routes.hpp"

#include <numeric>
#include <set>

#include "common/format/stripe.hpp"

namespace tp {
namespace {

constexpr int kTripsOfAVote = 3;  // To the helper, and from there to a member, at worst on a new link.
// Slow domains narrow a stripe no further. If all are slow, that adds only 7% to the bytes.
constexpr size_t kLeastWidthForSpeed = 4;

uint64_t hash_of(const ViewEntry& helper, uint64_t seed) { return checksum(bytes_of(helper.address), seed); }

}  // namespace

std::vector<uint32_t> rank_helpers(const View& view, const RunId& run) {
  const uint64_t seed = checksum(bytes_of(to_string(run)));
  std::vector<std::tuple<size_t, uint64_t, uint32_t>> places;  // In its domain, in the pool, in the view.
  for (uint32_t i = 0; i < view.helpers.size(); ++i)
    places.emplace_back(0, hash_of(view.helpers[i], seed), i);
  std::ranges::sort(places);
  std::map<uint32_t, size_t> in_domain;
  for (auto& [round, hash, i] : places) round = in_domain[view.helpers[i].domain]++;
  std::ranges::sort(places);
  std::vector<uint32_t> ranked;
  ranked.reserve(places.size());
  for (const auto& [round, hash, i] : places) ranked.push_back(i);
  return ranked;
}

size_t set_size(size_t blocks) { return std::max(kLeastSet, blocks / kBlocksForAHelper); }

Duration late_in_an_overload(Duration usual) {
  return std::min(kLateFactor * usual, usual + std::max(kIdleTime, usual));
}

std::vector<Address> Routes::adopt(View view) {
  std::map<std::string_view, uint32_t> lives;
  for (const ViewEntry& helper : view_.helpers) lives[helper.address] = helper.life;
  std::vector<Address> restarted;
  for (const ViewEntry& helper : view.helpers) {
    const auto earlier = lives.find(helper.address);
    if (earlier != lives.end() && earlier->second != helper.life)
      note_well(restarted.emplace_back(helper.address));
  }
  view_ = std::move(view);
  apart_at_ = 0;
  least_failures_ = 1;
  orders_.clear();
  std::set<std::string_view> present;
  for (const ViewEntry& helper : view_.helpers) present.insert(helper.address);
  std::erase_if(known_,
                [&](const auto& item) { return item.second.bytes == 0 && !present.contains(item.first); });
  return restarted;
}

const std::vector<uint32_t>& Routes::order(const RunShape& run) {
  if (const auto cached = orders_.find(run.id); cached != orders_.end()) return cached->second;
  if (orders_.size() > kMaxBatchBlocks) orders_.clear();
  std::vector<uint32_t> ranked = rank_helpers(view_, run.id);
  const std::span set = std::span(ranked).first(std::min(ranked.size(), set_size(run.blocks)));
  std::ranges::sort(set, {}, [this](uint32_t i) { return hash_of(view_.helpers[i], seed_); });
  return orders_[run.id] = std::move(ranked);
}

const Routes::Known& Routes::known(const Address& helper) const {
  static const Known stranger;
  const auto found = known_.find(helper);
  return found == known_.end() ? stranger : found->second;
}

std::optional<ViewEntry> Routes::for_copy(const RunShape& run, size_t width,
                                          const std::vector<ViewEntry>& taken, Instant now, bool apart,
                                          const std::set<Address>& tried, Duration bearable_wait) {
  enum Tier : uint8_t { kOtherDomain, kSameDomain, kResting };
  struct Best {
    const ViewEntry* helper = nullptr;
    std::tuple<Instant, bool, uint64_t, Duration> load;
    size_t seen = 0;
    size_t free = 0;
  };
  std::array<Best, 3> best;
  const size_t in_set = set_size(run.blocks);
  size_t looked = 0;
  for (const uint32_t position : order(run)) {
    // It goes beyond the set only for want of further domains, or of helpers that are well.
    if (looked++ >= in_set && best[kOtherDomain].seen > failures()) break;
    const ViewEntry& helper = view_.helpers[position];
    if (std::ranges::count(taken, helper.address, &ViewEntry::address) > 0) continue;
    const Known& state = known(helper.address);
    const bool rests = state.rests_until > now;
    const bool is_near = std::ranges::count(taken, helper.domain, &ViewEntry::domain) > 0;
    if (is_near && apart) continue;
    Best& tier = best.at(rests ? kResting : is_near ? kSameDomain : kOtherDomain);
    if (tier.free == width) continue;
    ++tier.seen;
    if (!rests && state.busy_until <= now) ++tier.free;
    const Instant turn = tried.contains(helper.address) ? Instant::max() : Instant();
    const std::tuple load{rests ? turn : std::max(state.busy_until, now + bearable_wait),
                          is_slow(helper.domain, now), state.bytes, state.time_given};
    if (tier.helper == nullptr || load < tier.load)
      std::tie(tier.helper, tier.load) = std::pair(&helper, load);
    if (best[kOtherDomain].free == width) break;
  }
  // A helper that is alone in the other domains must not set the pace for all, nor if its fellow is slow.
  const bool one_holds_up = best[kOtherDomain].seen <= failures() + 1 && best[kOtherDomain].free == 0;
  if (one_holds_up && best[kSameDomain].free > 0) return *best[kSameDomain].helper;
  // In an overload, sound helpers are late too. If more rest than may be faulty, and so few are left that all
  // of those may be, waiting for those is the worse choice.
  const bool few_are_left = best[kOtherDomain].seen + best[kSameDomain].seen <= failures();
  if (one_holds_up && few_are_left && best[kResting].seen > failures()) return *best[kResting].helper;
  for (const Best& tier : best) {
    if (tier.helper != nullptr) return *tier.helper;
  }
  return std::nullopt;
}

Address Routes::for_call(const RunShape& run, size_t skip, const std::vector<Address>& asked, Instant now) {
  std::set<uint32_t> silent;  // A whole domain may be.
  for (const Address& address : asked) {
    const auto helper = std::ranges::find(view_.helpers, address, &ViewEntry::address);
    if (helper != view_.helpers.end()) silent.insert(helper->domain);
  }
  std::vector<const Address*> well;
  std::vector<const Address*> near;
  std::vector<const Address*> resting;
  for (const uint32_t position : order(run)) {
    const Address& helper = view_.helpers[position].address;
    if (std::ranges::count(asked, helper) > 0) continue;
    const bool is_near = silent.contains(view_.helpers[position].domain);
    (is_resting(helper, now) ? resting : is_near ? near : well).push_back(&helper);
    if (well.size() > skip) return helper;
  }
  std::ranges::stable_sort(resting, {}, [this](const Address* helper) { return known(*helper).rests_until; });
  well.insert(well.end(), near.begin(), near.end());
  well.insert(well.end(), resting.begin(), resting.end());
  return well.empty() ? Address() : *well[skip % well.size()];
}

bool Routes::is_resting(const Address& helper, Instant now) const { return known(helper).rests_until > now; }

std::vector<ViewEntry> Routes::entries_of(const Holders& holders) const {
  std::vector<ViewEntry> entries;
  for (const Incarnation holder : holders) {
    const auto entry = std::ranges::find(view_.helpers, static_cast<uint32_t>(holder), &ViewEntry::life);
    if (entry != view_.helpers.end()) entries.push_back(*entry);
  }
  return entries;
}

bool Routes::has_a_sound_one(const std::vector<Address>& helpers) const {
  if (helpers.size() <= failures()) return false;
  std::set<uint32_t> fates;
  for (uint32_t i = 0; i < view_.helpers.size(); ++i) {
    if (std::ranges::count(helpers, view_.helpers[i].address) > 0)
      fates.insert(keeps_apart() ? view_.helpers[i].domain : i);
  }
  return fates.size() > failures();
}

bool Routes::has_too_few_well(Instant now) const {
  const auto is_well = [&](const ViewEntry& helper) { return !is_resting(helper.address, now); };
  return std::cmp_less_equal(std::ranges::count_if(view_.helpers, is_well), failures());
}

size_t Routes::stripe_width(Instant now) const {
  const size_t further = failures() + 1;
  std::set<uint32_t> well;
  size_t quick = 0;
  for (const ViewEntry& helper : view_.helpers) {
    if (well.contains(helper.domain) || is_resting(helper.address, now)) continue;
    well.insert(helper.domain);
    if (!is_slow(helper.domain, now)) ++quick;
    if (quick == kMaxStripeRecords + further) break;
  }
  const size_t widest = records_of_a_stripe(well.size(), failures());
  return std::max(records_of_a_stripe(quick, failures()), std::min(widest, kLeastWidthForSpeed));
}

bool Routes::is_slow(uint32_t domain, Instant now) const {
  const auto slow = slow_until_.find(domain);
  return slow != slow_until_.end() && slow->second > now;
}

// A sender meets only a few helpers in a second, so a quarter must do. One that is alone only rests.
void Routes::judge_domain_of(const Address& helper, Instant now) {
  const auto entry = std::ranges::find(view_.helpers, helper, &ViewEntry::address);
  if (entry == view_.helpers.end()) return;
  size_t fellows = 0;
  size_t failed = 0;
  for (const ViewEntry& fellow : view_.helpers) {
    if (fellow.domain != entry->domain) continue;
    ++fellows;
    if (known(fellow.address).failure_counts_until > now) ++failed;
  }
  std::erase_if(slow_until_, [now](const auto& slow) { return slow.second <= now; });
  if (fellows > 1 && 4 * failed >= fellows) slow_until_[entry->domain] = now + kMemory;
}

void Routes::note_begun(const Address& helper, uint64_t bytes) {
  Known& state = known_[helper];
  state.bytes += bytes;
  time_given_ = state.time_given = std::max(state.time_given, time_given_);
}

void Routes::note_ended(const Address& helper, uint64_t bytes, Duration took) {
  Known& state = known_[helper];
  state.bytes -= bytes;
  state.time_given += took;
}

void Routes::note_failed(const Address& helper, Instant now) {
  Known& state = known_[helper];
  if (state.rests_until <= now) state.rest = std::clamp(2 * state.rest, kIdleTime, kLongestRest);
  state.rests_until = now + state.rest;
  state.failure_counts_until = now + kMemory;
  judge_domain_of(helper, now);
}

void Routes::note_well(const Address& helper) {
  Known& state = known_[helper];
  state.rest = 0ms;
  state.rests_until = {};
}

void Routes::note_wait(Wait kind, const Address& helper, Duration took, Instant now) {
  known_[helper].samples.at(static_cast<size_t>(kind)) = {to_seconds(took), now};
  note_answer(helper, took, now);
}

void Routes::note_answer(const Address& helper, Duration took, Instant now) {
  Sample& quickest = known_[helper].quickest;
  if (!quickest.is_fresh(now) || to_seconds(took) <= quickest.seconds) quickest = {to_seconds(took), now};
  if (took < kQueueSlack) quick_until_ = now + kMemory;
}

void Routes::note_pace(const Address& helper, double seconds_per_byte, Instant now) {
  known_[helper].samples[kPace] = {seconds_per_byte, now};
}

// The lower median, so that one other helper cannot raise it either, unless it is the only one.
std::optional<Routes::Usual> Routes::usual(size_t sample, const Address& besides, Instant now) const {
  std::vector<double> fresh;
  std::vector<double> old;
  for (const auto& [helper, state] : known_) {
    const Sample& newest = state.samples.at(sample);
    if (newest.taken && helper != besides) (newest.is_fresh(now) ? fresh : old).push_back(newest.seconds);
  }
  std::vector<double>& all = fresh.empty() ? old : fresh;
  if (all.empty()) return std::nullopt;
  const auto middle = all.begin() + (std::ssize(all) - 1) / 2;
  std::ranges::nth_element(all, middle);
  return Usual{*middle, fresh.size()};
}

Duration Routes::late_after(Wait kind, const Address& helper, Instant now) const {
  // Others' slow disks are no excuse for a slow link, so a copy on its way goes by others on theirs.
  std::optional<Usual> others = usual(static_cast<size_t>(kind), helper, now);
  const bool is_alike = others.has_value();
  if (!others && kind == Wait::kArrival) others = usual(static_cast<size_t>(Wait::kBytes), helper, now);
  if (!others) return (kLeastLate + kMostLate) / 2;
  const Duration limit = std::clamp(2 * kLateFactor * from_seconds(others->seconds), kLeastLate, kMostLate);
  // More that are slow than may be faulty mean an overload, to which hedging would only add.
  const bool is_copy = kind == Wait::kBytes || kind == Wait::kArrival;
  if (!is_copy || !is_alike || others->fresh < 2 * failures()) return limit;
  return std::max(limit, late_in_an_overload(from_seconds(others->seconds)));
}

// Each figure comes from more helpers than may be faulty, and the quickest of them sets it.
Duration Routes::time_for_a_vote(Instant now) const {
  std::vector<double> answers;
  std::vector<double> votes;
  for (const auto& [helper, state] : known_) {
    const Sample& vote = state.samples[static_cast<size_t>(Wait::kVotes)];
    if (vote.is_fresh(now)) votes.push_back(vote.seconds);
    if (state.quickest.is_fresh(now)) answers.push_back(state.quickest.seconds);
  }
  const auto least = [this](const std::vector<double>& all) {
    return all.size() > failures() ? from_seconds(std::ranges::min(all)) : 0ms;
  };
  return kLateFactor * std::max(least(votes), kTripsOfAVote * least(answers));
}

Duration Routes::usual_wait(Wait kind, const Address& helper, Instant now) const {
  return from_seconds(usual(static_cast<size_t>(kind), helper, now).value_or(Usual{}).seconds);
}

Duration Routes::usual_time(uint64_t bytes, const Address& helper, Instant now) const {
  return from_seconds(usual(kPace, helper, now).value_or(Usual{}).seconds * static_cast<double>(bytes));
}

}  // namespace tp
