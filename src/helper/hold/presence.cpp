#include "helper/hold/presence.hpp"

#include "common/protocol/tuning.hpp"
#include "helper/hold/if_up.hpp"
#include "helper/hold/pack_rules.hpp"

namespace tp {
namespace {

// A machine that loses power closes no link. These two leave a repair over half of its lease.
constexpr Duration kAskAfter = 1s;
constexpr Duration kSuspectAfter = 1s;
constexpr Duration kPresencePatience = 2s;
constexpr Duration kRemembered = 10min;  // Far longer than a receipt or a commit stays good.

}  // namespace

Presence::Presence(Node& node) : node_(node), news_(node.loop) {
  node_.directory.observe([this] {
    if (node_.directory.helpers_changed()) note_helpers();
  });
  node_.rpc.on_link_lost([this](LinkId link) {
    const auto was_there = [link](const auto& item) {
      return item.second.link == link && item.second.answer;
    };
    if (std::ranges::any_of(sightings_, was_there)) on_doubt();
  });
}

// Only a drain takes an id out of the directory. A restart keeps it, under another incarnation.
void Presence::note_helpers() {
  const Instant now = node_.loop.now();
  if (now >= next_forgetting_) {
    std::erase_if(drained_, [now](const auto& item) { return now - item.second > kRemembered; });
    next_forgetting_ = now + kRemembered;
  }
  for (const Identity& helper : node_.directory.departed()) {
    sightings_.erase(helper.incarnation);
    drained_.erase(helper.incarnation);
    if (node_.directory.helper(helper.id) == nullptr) drained_[helper.incarnation] = now;
  }
  news_.notify();
}

bool Presence::is_lasting(const Sighting& sighting) const {
  return sighting.answer && node_.rpc.is_open(sighting.link);
}

void Presence::ask(Incarnation incarnation) {
  const HelperEntry* helper = node_.directory.helper(incarnation);
  if (helper == nullptr) return;
  Sighting& sighting = sightings_[incarnation];
  const bool is_recent = sighting.link != 0 && node_.loop.now() - sighting.asked < kLookInterval;
  if ((is_recent && (is_lasting(sighting) || !sighting.answer)) || std::exchange(sighting.is_asked, true))
    return;
  scope_.spawn(question(incarnation, node_.peers.link(helper->identity.address)));
}

// It waits in two parts, so that a helper which was itself held up reads its links before it suspects
// another.
Task<> Presence::question(Incarnation helper, LinkId link) {
  const Instant asked = node_.loop.now();
  const Inbox<Result<AreYouThere::Reply>> answers =
      node_.rpc.ask(link, AreYouThere{helper}, kPresencePatience);
  std::optional<Result<AreYouThere::Reply>> answer = co_await answers.within(kSuspectAfter - kLookInterval);
  if (!answer) answer = co_await answers.within(kLookInterval);
  if (!answer) {
    if (sightings_.contains(helper)) sightings_[helper].suspected_until = Instant::max();
    on_doubt();
    answer = co_await answers;
  }
  if (!*answer && answer->error().code == Code::kTimeout) node_.peers.reset_if_dead(link, kPresencePatience);
  if (!sightings_.contains(helper)) co_return;
  if (!*answer && node_.loop.now() >= sightings_[helper].suspected_until) on_doubt();
  Sighting& sighting = sightings_[helper] = {link, asked, node_.loop.now() - asked};
  if (*answer) sighting.answer = **answer;
  if (!*answer)
    sighting.suspected_until = node_.loop.now() + kPresencePatience;  // It bridges to the next question.
  news_.notify();
}

std::optional<bool> Presence::is_there(Incarnation incarnation) {
  if (if_up(node_.directory, incarnation) == nullptr) return false;
  const Sighting& sighting = sightings_[incarnation];
  if (is_lasting(sighting) && node_.loop.now() - sighting.asked < kAskAfter) return true;
  ask(incarnation);
  if (node_.loop.now() < sighting.suspected_until) return false;
  return is_lasting(sighting) ? std::optional(true) : std::nullopt;
}

std::optional<AreYouThere::Reply> Presence::answer_since(Incarnation helper, Instant since) const {
  const auto found = sightings_.find(helper);
  if (found == sightings_.end() || !is_lasting(found->second) || found->second.asked < since)
    return std::nullopt;
  return found->second.answer;
}

bool Presence::is_worth_asking_again(Incarnation helper, Instant when) const {
  const Sighting& last = sightings_.at(helper);
  return when - last.asked > kLookInterval + 2 * kLateFactor * last.took;
}

}  // namespace tp
