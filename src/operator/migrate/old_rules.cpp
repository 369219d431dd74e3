#include "operator/migrate/old_rules.hpp"

#include <algorithm>
#include <set>

namespace tp::migrate {
namespace {

using VotesByBlock = std::map<std::pair<StepIndex, Slot>, Vote>;

bool has_vote(const VotesByBlock& known, const Vote& vote) {
  const auto other = known.find({vote.step, vote.slot});
  return other != known.end() && other->second.digest == vote.digest;
}

bool shares_a_vote(const VotesByBlock& known, std::span<const Vote> votes) {
  return std::ranges::any_of(votes, std::bind_front(has_vote, std::cref(known)));
}

// The processes that have proposed its votes, or held their blocks.
std::set<Incarnation> processes_in(const OldConfig& config, bool with_inherited) {
  std::set<Incarnation> processes;
  for (const std::optional<LedgerState>& copy : config.copies) {
    if (!copy) continue;
    for (const Vote& vote : copy->votes) {
      if (vote.ballot == kDecided && !with_inherited) continue;
      processes.insert(vote.holders.begin(), vote.holders.end());
      processes.insert(vote.ballot.proposer);
    }
  }
  processes.erase(Incarnation{});
  return processes;
}

// No process of those releases outlived its etcd.
bool knows_a_process_of(const OldConfig& config, const OldConfig& other) {
  const std::set<Incarnation> known = processes_in(config, true);
  return std::ranges::any_of(processes_in(other, false),
                             [&](Incarnation one) { return known.contains(one); });
}

bool lies_after(const OldConfig& later, const OldConfig& earlier, uint64_t JournalSpot::*entry) {
  return std::ranges::any_of(later.disks, [&](const auto& disk) {
    const auto other = earlier.disks.find(disk.first);
    return other != earlier.disks.end() && disk.second.*entry > other->second.written;
  });
}

// Leaves the configurations that may count, the highest base first. Returns the outlived ones.
std::vector<ConfigId> shortlist(std::vector<OldConfig>& configs) {
  std::vector<ConfigId> outlived;
  for (const OldConfig& config : configs) {
    if (!config.is_named && std::ranges::any_of(configs, std::bind_front(is_outlived, std::cref(config))))
      outlived.push_back(config.id);
  }
  std::erase_if(configs, [&](const OldConfig& config) {
    return config.is_spent || std::ranges::count(outlived, config.id) > 0;
  });
  std::ranges::sort(configs, std::greater(),
                    [](const OldConfig& config) { return std::pair(config.base, has_won(config)); });
  return outlived;
}

// One that is not shown to precede the first of `sorted`, and has a vote that those which are lack.
const OldConfig* find_unordered(std::span<const OldConfig> sorted, StepIndex published, Revision reached) {
  std::vector<const OldConfig*> ordered;
  std::vector<const OldConfig*> others;
  std::set<std::tuple<StepIndex, Slot, Digest>> known;
  VotesByBlock unfinished;  // Of handovers that may have been cut short, if no other is later.
  bool is_whole = false;
  for (const OldConfig& config : sorted) {
    const MergedLedger ledger = merge_states(config.copies, kOldQuorum);
    const auto precedes = [&](const OldConfig* later) {
      return later->base <= reached || (later->base == config.base && !has_won(config)) ||
             follows(*later, config);
    };
    const bool is_source = !is_whole && shares_a_vote(unfinished, ledger.votes);
    if (!ordered.empty() && !is_source && std::ranges::none_of(ordered, precedes)) {
      others.push_back(&config);
      continue;
    }
    ordered.push_back(&config);
    is_whole |= has_won(config);
    for (const Vote& vote : ledger.votes) {
      known.emplace(vote.step, vote.slot, vote.digest);
      if (!is_whole) unfinished.try_emplace({vote.step, vote.slot}, vote);
    }
  }
  const auto differs = std::ranges::find_if(others, [&](const OldConfig* config) {
    return std::ranges::any_of(merge_states(config->copies, kOldQuorum).votes, [&](const Vote& vote) {
      return vote.step >= published && !known.contains({vote.step, vote.slot, vote.digest});
    });
  });
  return differs == others.end() ? nullptr : *differs;
}

}  // namespace

bool has_won(const OldConfig& config) {
  const auto has_voted = [](const std::optional<LedgerState>& copy) {
    return copy && std::ranges::any_of(copy->votes, [](const Vote& vote) { return vote.ballot != kDecided; });
  };
  return config.is_named || std::ranges::any_of(config.copies, has_voted);
}

// A member that missed its seal may still vote once it has the successor's copy.
bool is_outlived(const OldConfig& config, const OldConfig& other) {
  return lies_after(other, config, &JournalSpot::voted) &&
         !(config.base > other.base && knows_a_process_of(config, other));
}

bool follows(const OldConfig& later, const OldConfig& earlier) {
  return later.base > earlier.base &&
         (lies_after(later, earlier, &JournalSpot::written) || knows_a_process_of(later, earlier));
}

OldVotes merge_old_configs(std::vector<OldConfig> configs, std::span<const Vote> fill, StepIndex published,
                           Revision reached) {
  OldVotes merged{.outlived = shortlist(configs)};
  if (!configs.empty()) merged.floor = configs.front().base;
  if (const OldConfig* other = configs.size() > 1 ? find_unordered(configs, published, reached) : nullptr)
    merged.unordered.emplace(configs.front().id, other->id);
  VotesByBlock latest;
  VotesByBlock chosen;
  // The latest handover may have been cut short. One that has won has all that was chosen before it.
  bool is_whole = false;
  for (const OldConfig& config : configs) {
    const MergedLedger ledger = merge_states(config.copies, kOldQuorum);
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

}  // namespace tp::migrate
