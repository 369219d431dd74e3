#include "helper/hold/parity_watch.hpp"

#include "helper/hold/pack_rules.hpp"

namespace tp {
namespace {

using State = HeldStripe::Member::State;

}  // namespace

void ParityWatch::start() {
  if (!stripes_.by_step().empty() && !std::exchange(running_, true)) scope_.spawn(run());
}

Task<> ParityWatch::run() {
  while (!stripes_.by_step().empty()) {
    co_await look_.within(kLookInterval);
    if (node_.draining() && !drain_began_) drain_began_ = node_.loop.now();
    look();
  }
  running_ = false;
}

void ParityWatch::look() {
  std::map<uint64_t, std::vector<Watched>> by_disk;
  for (const auto& [step, stripes] : stripes_.by_step()) {
    for (const StripeRef& stripe : stripes) {
      for (HeldStripe::Member& member : stripe->members) {
        if (!member.is_safe()) by_disk[member.disk].push_back({stripe, &member});
      }
    }
  }
  size_t unsafe = 0;
  for (const auto& [disk, records] : by_disk) unsafe += records.size();
  if (std::exchange(unsafe_, unsafe) > unsafe || !node_.draining()) moved_ = node_.loop.now();
  std::erase_if(holders_,
                [&](const auto& item) { return !item.second.is_asked && !by_disk.contains(item.first); });
  for (auto& [disk, records] : by_disk) {
    const HelperEntry* helper = helper_with(node_.directory, records.back().member->holder, disk);
    Holder& holder = holders_.try_emplace(disk, Holder{.asked = node_.loop.now()}).first->second;
    if (helper == nullptr || presence_.is_there(helper->identity.incarnation) == false) {
      holder.is_in_doubt = true;
      for (const Watched& watched : records) stripes_.note(*watched.stripe, *watched.member, State::kMissing);
      continue;
    }
    const Incarnation known = holder.incarnation.value_or(records.front().member->holder);
    holder.is_in_doubt |= known != helper->identity.incarnation;
    if (is_time_to_ask(holder)) scope_.spawn(ask(disk, helper->identity, std::move(records)));
  }
}

bool ParityWatch::is_time_to_ask(const Holder& holder) const {
  if (holder.is_asked) return false;
  if (holder.is_in_doubt || (drain_began_ && holder.asked <= *drain_began_)) return true;
  const bool hurry = node_.draining() || holdings_.crowded();
  return node_.loop.now() - holder.asked >= (hurry ? kCrowdedSurveyInterval : kSurveyInterval);
}

Task<> ParityWatch::ask(uint64_t disk, Identity helper, std::vector<Watched> records) {
  Holder& holder = holders_.at(disk);
  holder = {.asked = node_.loop.now(), .is_asked = true, .incarnation = helper.incarnation};
  StillHolding question{helper.id, node_.self.incarnation, {}, node_.draining() || holdings_.crowded()};
  for (const auto& [stripe, member] : records)
    question.items.push_back({stripe->step, member->version, stripe->hash, stripe->row});
  const LinkId link = node_.peers.link(helper.address);
  const Result<StillHolding::Reply> answer = co_await node_.rpc.ask(link, question, kPartnerPatience);
  holder.is_asked = false;
  const Instant now = node_.loop.now();
  const bool is_answered = answer && answer->size() == records.size();
  holder.is_in_doubt |= !is_answered;
  const bool cannot_wait = drain_began_ && now - std::max(moved_, *drain_began_) > kPartnerPatience;
  for (size_t i = 0; i < records.size(); ++i) {
    const auto& [stripe, member] = records[i];
    if (member->disk != disk) continue;  // It has a successor by now.
    if (!is_answered || !(*answer)[i].has_it) {
      stripes_.note(*stripe, *member, State::kMissing);
    } else {
      const auto& [has_it, copies, fellow] = (*answer)[i];
      member->copies = copies;
      if (fellow != Incarnation{} && fellow != node_.self.incarnation)
        add_partners(stripe->fellows, {fellow});
      stripe->is_surveyed = true;
      stripe->is_left_to_drainer = cannot_wait;
      const bool is_overdue = cannot_wait || now - stripe->since > kLongestTrust;
      stripes_.note(*stripe, *member, is_overdue ? State::kOverdue : State::kWithHolder);
    }
  }
}

}  // namespace tp
