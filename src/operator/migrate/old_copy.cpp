#include "operator/migrate/old_copy.hpp"

namespace tp::migrate {
namespace {

struct Gathered {
  OldCopy copy;
  std::map<std::pair<StepIndex, Slot>, Vote> votes;
};

void load(Gathered& gathered, const OldPart& part, uint64_t position) {
  OldCopy& copy = gathered.copy;
  if (copy.config.generation == 0) copy.config = {part.config, part.generation, part.members, part.origin};
  copy.base = std::max(copy.base, part.base);
  copy.won |= part.won;
  copy.holds_votes |= part.window > 0;
  copy.state.published = std::max(copy.state.published, part.published);
  copy.state.last = std::max(copy.state.last, part.last);
  std::ranges::copy(part.visits, std::back_inserter(copy.state.visits));
  if (copy.spot.written == 0 || !part.votes.empty()) copy.spot.written = position;
  if (!part.votes.empty() && part.votes.front().ballot != kDecided) copy.spot.voted = position;
  for (const Vote& vote : part.votes) {
    Vote& held = gathered.votes[{vote.step, vote.slot}];
    if (held.ballot <= vote.ballot) held = vote;
    held.synced = true;
  }
}

}  // namespace

void add_copies(OldCopies& copies, const HelperId& helper, std::span<const OldPart> parts) {
  std::map<std::pair<RunId, ConfigId>, Gathered> all;
  uint64_t position = 0;
  for (const OldPart& part : parts) {
    if (!part.run.name.empty()) load(all[{part.run, part.config}], part, ++position);
  }
  for (auto& [name, gathered] : all) {
    OldCopy& copy = copies[name.first].emplace_back(std::move(gathered.copy));
    copy.helper = helper;
    for (auto& [block, vote] : gathered.votes) {
      if (vote.step >= copy.state.published) copy.state.votes.push_back(std::move(vote));
    }
  }
}

}  // namespace tp::migrate
