#include "ledger/old_rules.hpp"

#include <algorithm>
#include <map>

namespace tp {
namespace {

using VotesByBlock = std::map<std::pair<StepIndex, Slot>, Vote>;

// Nobody is asked to vote in a configuration that has not won.
bool has_won(const OldConfig& config) {
  const auto has_voted = [](const std::optional<LedgerState>& copy) {
    return copy && std::ranges::any_of(copy->votes, [](const Vote& vote) { return vote.ballot != kDecided; });
  };
  return config.is_named || std::ranges::any_of(config.copies, has_voted);
}

bool shares_a_vote(const VotesByBlock& known, std::span<const Vote> votes) {
  return std::ranges::any_of(votes, [&](const Vote& vote) {
    const auto other = known.find({vote.step, vote.slot});
    return other != known.end() && other->second.digest == vote.digest;
  });
}

}  // namespace

OldVotes merge_old_configs(std::vector<OldConfig> configs, std::span<const Vote> fill) {
  std::ranges::sort(configs, std::greater(),
                    [](const OldConfig& config) { return std::pair(config.base, has_won(config)); });
  OldVotes merged{.floor = configs.empty() ? 0 : configs.front().base};
  VotesByBlock latest;
  VotesByBlock chosen;
  // The latest handover may have been cut short. One that has won has all that was chosen before it.
  bool is_whole = false;
  for (const OldConfig& config : configs) {
    const MergedLedger ledger = merge_states(config.copies);
    if (config.base < merged.floor && !is_whole && shares_a_vote(latest, ledger.votes))
      merged.floor = config.base;
    if (config.base < merged.floor && !config.is_named) continue;
    const bool won = has_won(config);
    is_whole |= won;
    for (const Vote& vote : ledger.votes) {
      const std::pair block(vote.step, vote.slot);
      latest.try_emplace(block, vote);
      if (won && vote.synced && (config.is_named || !chosen.contains(block))) chosen[block] = vote;
    }
  }
  for (const auto& [block, vote] : chosen) {
    if (Vote& other = latest.at(block); other.digest != vote.digest) other = vote;
  }
  for (const Vote& vote : fill) latest.try_emplace({vote.step, vote.slot}, vote);
  merged.votes.reserve(latest.size());
  for (auto& [block, vote] : latest) merged.votes.push_back(std::move(vote));
  return merged;
}

}  // namespace tp
