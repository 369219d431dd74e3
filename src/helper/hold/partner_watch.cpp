#include "helper/hold/partner_watch.hpp"

namespace tp {
namespace {

constexpr Duration kLeastTrust = 1s;
constexpr Duration kStrayAfter = 3s;
constexpr Duration kStraysWait =
    5s;  // For each other, for a pack that is written anyway, or for the manifest.

}  // namespace

void PartnerWatch::await_placing(std::span<const HeldRef> records) {
  arrivals_.insert(arrivals_.end(), records.begin(), records.end());
  start();
}

void PartnerWatch::start() {
  if (!std::exchange(running_, true)) scope_.spawn(run());
}

void PartnerWatch::watch(const Holders& partners) {
  partners_.insert(partners.begin(), partners.end());
  has_thin_cover_ = has_thin_cover_ || best_cover_by(partners, node_).lack != Cover::Lack::kNothing;
  start();
}

void PartnerWatch::forget_copy(const HeldRef& held, Incarnation helper) {
  if (is_gone(held) || std::ranges::count(held->partners_with_copies(), helper) == 0) return;
  held->remove_partner(helper);
  watchlist_.add(*held, node_.loop.now());
}

Task<> PartnerWatch::run() {
  for (Instant surveyed = node_.loop.now(); !holdings_.batches().empty();) {
    co_await look_.within(kLookInterval);
    look_for_strays();
    look_for_lost_partners();
    look_for_thin_cover();
    if (node_.loop.now() - surveyed < (holdings_.crowded() ? kCrowdedSurveyInterval : kSurveyInterval))
      continue;
    surveyed = node_.loop.now();
    survey();
  }
  arrivals_.clear();
  partners_.clear();
  running_ = false;
}

// A full helper does not wait for word of them. They may be there because other helpers were full too, and if
// all waited, no two might ever have room at once.
void PartnerWatch::look_for_strays() {
  const Instant overdue =
      node_.loop.now() - (holdings_.full() || holdings_.refuses() ? kLookInterval : kStrayAfter);
  for (; !arrivals_.empty(); arrivals_.pop_front()) {
    const HeldRef& held = arrivals_.front();
    const bool is_unplaced = held->role == Held::Role::kUnplaced;
    if (is_gone(held) || (!is_unplaced && !held->partners.empty())) continue;
    if (!held->entry || held->since > overdue) break;
    // In a burst most only wait in the queue for their second copy, and repairs would lengthen that.
    const bool may_queue = write_back_.intake_is_busy() && !write_back_.is_stuck();
    watchlist_.add(*held, held->since + kStrayAfter + (may_queue ? kStraysWait + kStoresTurn : 0s));
    if (!is_unplaced) continue;
    node_.count("records_never_placed");
    write_back_.take(held->step, {&held, 1}, kStraysWait);
  }
}

// Until such a record is stored, one more fault loses it.
void PartnerWatch::look_for_lost_partners() {
  std::set<Incarnation> lost;
  for (const Incarnation partner : partners_) {
    if (presence_.is_there(partner) == false) lost.insert(partner);
  }
  if (lost.empty()) return;
  const auto is_lost = [&](Incarnation partner) { return lost.contains(partner); };
  std::erase_if(partners_, is_lost);
  for (const auto& [step, batch] : holdings_.batches()) {
    std::vector<HeldRef> alone;
    for (const auto& [key, held] : batch) {
      if (std::ranges::any_of(held->partners, is_lost)) alone.push_back(held);
    }
    if (alone.empty()) continue;
    node_.count("record_packed_for_lost_partner", alone.size());
    watchlist_.rescue_from_a_loss(step, alone);
  }
}

// Senders use a domain twice if the pool has too few, or if the last one is busy. Such records are on enough
// disks, so the store has its turn before that domain gets more to do.
void PartnerWatch::look_for_thin_cover() {
  const bool has_news = has_thin_cover_ || view_looked_at_ != node_.directory.view_version();
  if (!has_news || node_.loop.now() < next_look_at_all_) return;
  has_thin_cover_ = false;
  view_looked_at_ = node_.directory.view_version();
  next_look_at_all_ = node_.loop.now() + kCrowdedSurveyInterval;
  std::map<Holders, Cover::Lack> lacks;
  for (const auto& [step, batch] : holdings_.batches()) {
    std::vector<HeldRef> near;
    for (const auto& [key, held] : batch) {
      if (held->repair_due != Instant::max() || held->partners.empty()) continue;
      const bool is_striped = held->parities.size() >= node_.directory.failures();
      const auto [lack, is_new] =
          lacks.try_emplace(is_striped ? held->partners : held->partners_with_copies());
      if (is_new) lack->second = best_cover_by(lack->first, node_).lack;
      if (lack->second == Cover::Lack::kCopy) watchlist_.add(*held, node_.loop.now());
      if (lack->second == Cover::Lack::kDomain && held->role == Held::Role::kPacker) near.push_back(held);
    }
    if (near.empty()) continue;
    node_.count("record_packed_for_its_domain", near.size());
    watchlist_.rescue(step, near, kStoresTurn);
  }
}

void PartnerWatch::survey() {
  const Instant now = node_.loop.now();
  std::set<Incarnation> partners;
  std::map<Incarnation, ByStep> backups;
  for (const auto& [step, batch] : holdings_.batches()) {
    for (const auto& [key, held] : batch) {
      partners.insert(held->partners.begin(), held->partners.end());
      if (held->role == Held::Role::kBackup && now - held->since >= kLeastTrust)
        backups[held->packer][step].push_back(held);
    }
  }
  std::erase_if(partners_, [&](Incarnation partner) { return !partners.contains(partner); });
  for (auto& [packer, records] : backups) {
    if (being_asked_.insert(packer).second) scope_.spawn(check_packer(packer, std::move(records)));
  }
}

// Asking, rather than a bare timer, keeps a slow store from getting every record twice.
Task<> PartnerWatch::check_packer(Incarnation packer, ByStep backups) {
  StillPacking question{packer, {}, holdings_.crowded()};
  for (const auto& [step, records] : backups) question.steps.push_back(step);
  Result<std::vector<StepName>> answer;
  if (const HelperEntry* helper = node_.directory.helper(packer))
    answer = co_await node_.rpc.ask(node_.peers.link(helper->identity.address), question, kPartnerPatience);
  being_asked_.erase(packer);
  std::set<StepName> packing;
  if (answer) packing.insert(answer->begin(), answer->end());
  for (auto& [step, records] : backups) {
    const Instant trusted_since = packing.contains(step) ? node_.loop.now() - kLongestTrust : Instant::max();
    std::erase_if(records, [&](const HeldRef& held) {
      return held->role != Held::Role::kBackup || held->since > trusted_since;
    });
    if (records.empty()) continue;
    node_.count("backup_promoted", records.size());
    write_back_.take_now(step, records);
  }
}

}  // namespace tp
