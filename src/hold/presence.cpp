#include "hold/presence.hpp"

#include "hold/if_up.hpp"
#include "hold/pack_rules.hpp"

namespace tp {
namespace {

constexpr Duration kPatience = 2s;
constexpr Duration kRemembered = 10min;  // Far longer than a receipt or a commit stays good.

}  // namespace

Presence::Presence(Node& node) : node_(node), news_(node.loop) {
  note_helpers();
  node_.directory.observe([this] {
    if (node_.directory.helpers_changed()) note_helpers();
  });
}

// Only a drain takes an id out of the directory. A restart keeps it, under another incarnation.
void Presence::note_helpers() {
  const Instant now = node_.loop.now();
  std::erase_if(replaced_, [&](const auto& item) { return now - item.second > kRemembered; });
  std::erase_if(known_, [&](const auto& item) {
    const auto& [incarnation, id] = item;
    if (node_.directory.helper(incarnation) != nullptr) return false;
    if (node_.directory.helper(id) != nullptr) replaced_[incarnation] = now;
    sightings_.erase(incarnation);
    return true;
  });
  for (const auto& [id, helper] : node_.directory.helpers())
    known_.try_emplace(helper.identity.incarnation, id);
  news_.notify();
}

bool Presence::is_lasting(const Sighting& sighting) const {
  return sighting.answer && *sighting.answer && node_.rpc.is_open(sighting.link);
}

void Presence::ask(const HelperEntry& helper, Sighting& sighting) {
  const Instant now = node_.loop.now();
  const bool has_just_failed = sighting.answer && !*sighting.answer && now - sighting.asked < kLookInterval;
  if (has_just_failed || std::exchange(sighting.is_asked, true)) return;
  const Incarnation incarnation = helper.identity.incarnation;
  const LinkId link = node_.peers.link(helper.identity.address);
  node_.rpc.call(link, AreYouThere{incarnation}, {.patience = kPatience},
                 [this, incarnation, link, now](Result<AreYouThere::Reply> answer) {
                   if (!answer && answer.error().code == Code::kTimeout)
                     node_.peers.reset_if_dead(link, kPatience);
                   if (const auto asked = sightings_.find(incarnation); asked != sightings_.end())
                     asked->second = {link, now, std::move(answer)};
                   news_.notify();
                 });
}

std::optional<bool> Presence::is_there(Incarnation incarnation) {
  const HelperEntry* helper = if_up(node_.directory, incarnation);
  if (helper == nullptr) return false;
  Sighting& sighting = sightings_[incarnation];
  if (is_lasting(sighting)) return true;
  ask(*helper, sighting);
  return sighting.answer && !*sighting.answer ? std::optional(false) : std::nullopt;
}

bool Presence::vouches(const Holders& holders, Instant since) {
  for (const Incarnation holder : holders) {
    const auto sighting = sightings_.find(holder);
    if (sighting == sightings_.end()) {
      // It has drained, or has joined so lately that this helper has not heard of it.
      if (node_.directory.helper(holder) == nullptr && !replaced_.contains(holder)) return true;
    } else if (is_lasting(sighting->second) && sighting->second.asked >= since) {
      // Any holder but the first may have only parity.
      if (holder == holders.front() || !(*sighting->second.answer)->has_broken_stripe) return true;
    }
  }
  for (const Incarnation holder : holders) {
    const HelperEntry* helper = node_.directory.helper(holder);
    if (helper == nullptr) continue;
    Sighting& sighting = sightings_[holder];
    if (!is_lasting(sighting) || node_.loop.now() - sighting.asked >= kLookInterval) ask(*helper, sighting);
  }
  return false;
}

Task<std::vector<bool>> Presence::confirm(std::vector<Holders> blocks, Instant deadline) {
  const Instant since = node_.loop.now() - kLookInterval;
  std::vector<bool> confirmed(blocks.size());
  for (;;) {
    for (size_t i = 0; i < blocks.size(); ++i) confirmed[i] = confirmed[i] || vouches(blocks[i], since);
    if (std::ranges::count(confirmed, false) == 0 || node_.loop.now() >= deadline) co_return confirmed;
    co_await news_.until(std::min(deadline, node_.loop.now() + kLookInterval));
  }
}

}  // namespace tp
