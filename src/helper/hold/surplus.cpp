#include "helper/hold/surplus.hpp"

#include "common/async/side_by_side.hpp"
#include "helper/hold/copy_desk.hpp"

namespace tp {
namespace {

using Purpose = DoYouHave::Purpose;

constexpr int kCountingRounds = 3;  // Each asks those that the last has named.
constexpr size_t kHelpersAtOnce = 32;
constexpr size_t kRecordsInALook = 16384;

}  // namespace

Surplus::Surplus(Node& node, Holdings& holdings, const Stripes& stripes, Presence& presence,
                 PartnerWatch& watch, const DiskWatch& disk)
    : node_(node), holdings_(holdings), stripes_(stripes), presence_(presence), watch_(watch), disk_(disk) {}

void Surplus::start() {
  if (!std::exchange(running_, true)) scope_.spawn(run());
}

Task<> Surplus::run() {
  while (!holdings_.batches().empty() && !node_.draining()) {
    co_await sleep(node_.loop, kSurveyInterval);
    if (disk_.fails() || node_.draining()) continue;
    std::vector<std::vector<HeldRef>> by_step = next_records();
    std::vector<Count> counts;
    const auto find = [&](size_t index) { return find_doubtful(std::move(by_step[index]), counts); };
    co_await side_by_side(node_.loop, by_step.size(), kHelpersAtOnce, find);
    co_await see_to(std::move(counts));
  }
  running_ = false;
}

// By step. Any that is as its sender placed it has no surplus, or has a holder that sees it.
std::vector<std::vector<HeldRef>> Surplus::next_records() {
  const auto from = std::exchange(resume_at_, std::nullopt);
  const std::map<StepName, Holdings::Batch>& batches = holdings_.batches();
  std::vector<std::vector<HeldRef>> by_step;
  size_t count = 0;
  for (auto batch = from ? batches.lower_bound(from->first) : batches.begin(); batch != batches.end();
       ++batch) {
    std::vector<HeldRef> records;
    for (const auto& [version, held] : batch->second) {
      const bool has_moved = held->is_repair || held->repair_due != Instant::max() || held->doubts_partners ||
                             held->partners.size() >= copies_due(*held);
      if (!has_moved || !held->is_on_disk() ||
          (from && batch->first == from->first && version < from->second))
        continue;
      if (++count > kRecordsInALook) {
        resume_at_.emplace(batch->first, version);
        break;
      }
      records.push_back(held);
    }
    if (!records.empty()) by_step.push_back(std::move(records));
    if (resume_at_) break;
  }
  return by_step;
}

size_t Surplus::copies_due(const Held& held) const {
  return (held.is_reinforced ? kMostFailures : node_.directory.failures()) + 1;
}

bool Surplus::may_ask(Incarnation helper) {
  return helper != node_.self.incarnation && node_.directory.is_active(helper) &&
         presence_.is_there(helper) != false;
}

Task<> Surplus::find_doubtful(std::vector<HeldRef> records, std::vector<Count>& counts) {
  std::vector<RecordVersion> versions;
  versions.reserve(records.size());
  for (const HeldRef& held : records) versions.push_back(held->version);
  std::vector<Holders> others =
      co_await meeting_place_.who_else_has(records.front()->step, std::move(versions));
  for (size_t i = 0; i < records.size(); ++i) {
    add_partners(others[i], records[i]->partners_with_copies());
    std::erase_if(others[i], [this](Incarnation helper) { return !may_ask(helper); });
    if (std::exchange(records[i]->doubts_partners, false) || others[i].size() >= copies_due(*records[i]))
      counts.push_back({records[i], std::move(others[i])});
  }
}

Task<> Surplus::see_to(std::vector<Count> counts) {
  for (int round = 0; round < kCountingRounds; ++round) co_await ask(counts, Purpose::kCount);
  std::vector<Count> own;
  std::vector<Count> others;
  for (Count& count : counts) {
    if (is_gone(count.held) || count.copies.size() < copies_due(*count.held)) continue;
    std::vector<KnownCopy> copies = std::exchange(count.copies, {});
    count.to_ask.clear();
    for (const KnownCopy& copy : copies) count.to_ask.push_back(copy.holder);
    copies.push_back({node_.self.incarnation, count.held->is_repair});
    count.keepers =
        choose_keepers(std::move(copies), count.held->version, node_.directory, copies_due(*count.held))
            .holders;
    count.times_counted_on = count.held->times_counted_on;
    const bool keeps_it = std::ranges::count(count.keepers, node_.self.incarnation) > 0;
    if (!keeps_it) count.to_ask = count.keepers;
    (keeps_it ? others : own).push_back(std::move(count));
  }
  const Instant asked = node_.loop.now();
  co_await ask(own, Purpose::kDropSurplus);
  if (node_.loop.now() - asked <= kProofLasts) drop(own);
  // The holders of the surplus may know too few of the others to see it.
  co_await ask(others, Purpose::kCount);
}

Task<> Surplus::ask(std::vector<Count>& counts, Purpose purpose) {
  std::map<Incarnation, std::vector<Count*>> by_helper;
  for (Count& count : counts) {
    for (const Incarnation helper : std::exchange(count.to_ask, {})) {
      by_helper[helper].push_back(&count);
      count.asked.push_back(helper);
    }
  }
  const std::vector<std::pair<Incarnation, std::vector<Count*>>> shares(by_helper.begin(), by_helper.end());
  const auto ask_one = [&](size_t index) -> Task<> {
    const auto& [helper, share] = shares[index];
    DoYouHave question{helper, node_.self.incarnation, purpose};
    for (const Count* count : share) {
      question.items.push_back({count->held->step, count->held->version, count->keepers});
      question.items.back().is_for_good = purpose == Purpose::kDropSurplus && may_leave_a_stripe(*count);
    }
    const Result<DoYouHave::Reply> reply = co_await ask_for_copies(node_, std::move(question));
    for (size_t i = 0; reply && i < share.size(); ++i)
      take_in(*share[i], helper, reply->words[i], reply->drains);
  };
  co_await side_by_side(node_.loop, shares.size(), kHelpersAtOnce, ask_one);
}

void Surplus::take_in(Count& count, Incarnation helper, const DoYouHave::Word& word, bool drains) {
  if (!word.has_it) return watch_.forget_copy(count.held, helper);
  count.held->is_reinforced |= word.is_reinforced;
  if (drains || word.misses_a_holder) return;
  count.copies.push_back({helper, word.is_repair});
  count.held->add_partners({helper});
  watch_.watch(count.held->partners);
  for (const Incarnation lead : word.partners) {
    if (std::ranges::count(count.asked, lead) == 0 && may_ask(lead)) add_partners(count.to_ask, {lead});
  }
}

bool Surplus::may_leave_a_stripe(const Count& count) const {
  std::vector<uint64_t> disks = stripes_.disks_relieved_of(count.held->step, count.held->version);
  for (const Incarnation keeper : count.keepers) {
    if (const HelperEntry* helper = node_.directory.helper(keeper))
      std::erase(disks, disk_of(helper->identity.id));
  }
  return !count.held->is_repair || !disks.empty();
}

bool Surplus::is_surplus(const Count& count) {
  const Held& held = *count.held;
  const bool is_counted_on = held.times_counted_on != count.times_counted_on;
  return count.copies.size() >= copies_due(held) && !is_counted_on && !held.owes_tidying &&
         std::ranges::all_of(count.keepers, std::bind_front(&Surplus::may_ask, this));
}

void Surplus::drop(std::span<const Count> counts) {
  std::map<std::pair<StepName, Holders>, std::vector<HeldRef>> surplus;
  for (const Count& count : counts) {
    if (!is_gone(count.held) && is_surplus(count))
      surplus[{count.held->step, count.keepers}].push_back(count.held);
  }
  for (const auto& [place, records] : surplus) {
    node_.count("surplus_copy_dropped", records.size());
    holdings_.leave_to(place.first, records, place.second);
  }
}

}  // namespace tp
