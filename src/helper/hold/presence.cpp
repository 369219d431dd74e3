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

}  // namespace

Presence::Presence(Node& node, const ForwardingNotes& forwarding_notes)
    : node_(node), forwarding_notes_(forwarding_notes), news_(node.loop) {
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

void Presence::note_helpers() {
  for (const Identity& helper : node_.directory.departed()) sightings_.erase(helper.incarnation);
  news_.notify();
}

bool Presence::is_lasting(const Sighting& sighting) const {
  return sighting.answer && node_.rpc.is_open(sighting.link);
}

void Presence::ask(Incarnation incarnation, Instant since) {
  const HelperEntry* helper = node_.directory.helper(incarnation);
  if (helper == nullptr) return;
  Sighting& sighting = sightings_[incarnation];
  const bool has_just_failed =
      sighting.link != 0 && !sighting.answer && node_.loop.now() - sighting.asked < kLookInterval;
  std::multiset<Instant>& unanswered = sighting.unanswered;
  const bool is_asked = !unanswered.empty() && (*unanswered.rbegin() >= since || is_overdue(incarnation));
  if (has_just_failed || is_asked || unanswered.size() == kCallsAtOnce ||
      answer_since(incarnation, since) != nullptr)
    return;
  const Instant asked = *unanswered.insert(node_.loop.now());
  scope_.spawn(question(incarnation, node_.peers.link(helper->identity.address), asked));
}

bool Presence::has_had_parity(Incarnation helper) const {
  const auto found = sightings_.find(helper);
  return found != sightings_.end() && found->second.answer && found->second.answer->has_parity;
}

bool Presence::is_overdue(Incarnation helper) const {
  const auto found = sightings_.find(helper);
  if (found == sightings_.end()) return node_.directory.helper(helper) == nullptr;
  const Sighting& last = found->second;
  return (last.link != 0 && !last.answer) ||
         (!last.unanswered.empty() && node_.loop.now() - *last.unanswered.begin() >= kLeastLate);
}

// It waits in two parts, so that a helper which was itself held up reads its links before it suspects
// another.
Task<> Presence::question(Incarnation helper, LinkId link, Instant asked) {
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
  Sighting& sighting = sightings_[helper];
  sighting.unanswered.extract(asked);
  if (asked < sighting.asked) co_return news_.notify();  // A later question has ended first.
  sighting = {.link = link, .asked = asked, .unanswered = std::move(sighting.unanswered)};
  if (*answer) sighting.answer = **answer;
  if (!*answer)
    sighting.suspected_until = node_.loop.now() + kPresencePatience;  // It bridges to the next question.
  news_.notify();
}

std::optional<bool> Presence::is_there(Incarnation incarnation) {
  if (if_up(node_.directory, incarnation) == nullptr) return false;
  const Sighting& sighting = sightings_[incarnation];
  if (is_lasting(sighting) && node_.loop.now() - sighting.asked < kAskAfter) return true;
  if (sighting.unanswered.empty()) ask(incarnation, node_.loop.now());
  if (node_.loop.now() < sighting.suspected_until) return false;
  return is_lasting(sighting) ? std::optional(true) : std::nullopt;
}

const AreYouThere::Reply* Presence::answer_since(Incarnation helper, Instant since) const {
  const auto found = sightings_.find(helper);
  if (found == sightings_.end() || !is_lasting(found->second) || found->second.asked < since) return nullptr;
  return &*found->second.answer;
}

const ForwardingNote* Presence::forwarding_note_of(Incarnation helper, Instant since) const {
  if (const ForwardingNote* last = forwarding_notes_.last_of(helper)) return last;
  const AreYouThere::Reply* answer = answer_since(helper, since);
  return answer != nullptr ? &answer->forwarding_note : nullptr;
}

}  // namespace tp
