// The first two releases wrote into a copy neither its generation nor whether its handover won.
#include <fmt/ranges.h>

#include <ranges>

#include "operator/migrate/traces.hpp"

namespace tp::migrate {
namespace {

using OldConfigs = std::map<ConfigId, OldConfig>;

OldConfigs group(const std::vector<OldCopy>& copies) {
  OldConfigs configs;
  for (const OldCopy& copy : copies) {
    if (!copy.holds_votes || copy.config.is_counted()) continue;
    OldConfig& config = configs[copy.config.id];
    config.id = copy.config.id;
    config.base = copy.base;
    config.disks[copy.helper] = copy.spot;
    config.copies.emplace_back(copy.state);
  }
  return configs;
}

// True if the entry is from a backup of etcd, and the copies show that the pool went on after it.
bool is_outdated(const OldEntry& entry, const OldConfigs& configs) {
  const auto listed = configs.find(entry.ledger.id);
  const OldConfig own = listed == configs.end() ? OldConfig() : listed->second;
  const bool is_read = own.disks.size() + 1 >= entry.ledger.members.size();
  return std::ranges::any_of(std::views::values(configs), [&](const OldConfig& other) {
    if (other.id == own.id || (!is_read && other.disks.size() < 2)) return false;
    // Members that have no copy have dropped it for a later one, or else its votes are lost anyway.
    return is_outlived(own, other) || (other.base > entry.modified && (!is_read || follows(other, own)));
  });
}

// True if the store shows that its votes have passed to a snapshot, or to a configuration that is at hand.
bool has_heir(ConfigId config, const OldConfigs& configs, const StoreTraces& store) {
  for (uint64_t generation = 0;;) {
    const auto next = store.successors.find(config);
    if (next == store.successors.end() || next->second.generation <= generation) return false;
    config = next->second.id;
    generation = next->second.generation;
    if (generation <= store.newest.generation || configs.contains(config)) return true;
  }
}

// A snapshot has all that was chosen before it, so it outranks a vote that is not shown to be chosen.
void prefer(std::span<const Vote> stored, std::vector<Vote>& votes) {
  const auto block_of = [](const Vote& vote) { return std::pair(vote.step, vote.slot); };
  for (const Vote& vote : stored) {
    const auto other = std::ranges::lower_bound(votes, block_of(vote), {}, block_of);
    if (other != votes.end() && block_of(*other) == block_of(vote) && !other->synced) *other = vote;
  }
}

// The last configuration that is known to have won, or else the one with the most copies.
const OldConfig* find_last(const std::vector<OldConfig>& configs, const OldVotes& merged) {
  const OldConfig* last = nullptr;
  const auto rank = [](const OldConfig& config) {
    return has_won(config) ? std::tuple(true, config.base) : std::tuple(false, std::ssize(config.disks));
  };
  for (const OldConfig& config : configs) {
    if (config.is_spent || std::ranges::count(merged.outlived, config.id) > 0) continue;
    if (last == nullptr || rank(*last) < rank(config)) last = &config;
  }
  return last;
}

tl::unexpected<Error> unordered(const OldConfig& one, const OldConfig& other) {
  return fail(Code::kConflict,
              "there are different votes with {} and with {}, and nothing shows which are the later. Delete "
              "`votes` in the folders of the helpers with the earlier ones: those were out of the pool for "
              "longer, or kept a copy of a removed run of this name",
              fmt::join(std::views::keys(one.disks), " "), fmt::join(std::views::keys(other.disks), " "));
}

}  // namespace

Result<Finding> weigh_uncounted(const Traces& traces) {
  const StoreTraces& store = traces.store;
  const std::optional<OldEntry>& entry = traces.entry;
  const OldConfigs listed = group(traces.copies);
  const bool has_members = entry && entry->has_members();
  const bool is_past = has_members && is_outdated(*entry, listed);
  const bool is_named = has_members && !is_past && entry->ledger.generation >= store.newest.generation &&
                        !(store.currency == Currency::kCurrent && entry->claimed);
  if (store.is_foreign && !is_named) return Finding{Finding::Kind::kForeign};
  Finding finding{
      .ledger = merge_states({state_of(store.newest), store.aside ? state_of(*store.aside) : LedgerState()},
                             kOldQuorum)};
  // The first release left no trace in the store when it went on from a snapshot.
  const bool has_no_trace = listed.empty() && !store.aside && (!entry || entry->settlers.empty());
  if (!is_named &&
      (store.currency == Currency::kCurrent || (store.currency == Currency::kUnknown && has_no_trace)))
    return Finding{Finding::Kind::kAtRest, from_snapshot(store.newest.snapshot)};

  // An entry is older than every copy of its run's ledger.
  const Revision oldest = entry && !entry->sequence && !is_past ? entry->created : 0;
  finding.ledger.published = std::max(finding.ledger.published, store.published);
  std::vector<OldConfig> configs;
  for (const auto& [id, bare] : listed) {
    OldConfig& config = configs.emplace_back(bare);
    config.is_named = is_named && id == entry->ledger.id;
    config.is_spent = !config.is_named && (config.base < oldest || has_heir(id, listed, store));
  }
  OldVotes merged = merge_old_configs(configs, finding.ledger.votes, finding.ledger.published,
                                      is_named ? entry->modified : 0);
  if (merged.unordered)
    return unordered(listed.at(merged.unordered->first), listed.at(merged.unordered->second));
  prefer(finding.ledger.votes, merged.votes);
  finding.ledger.votes = std::move(merged.votes);

  if (const OldConfig* last = find_last(configs, merged))
    std::ranges::copy(std::views::keys(last->disks), std::inserter(finding.holders, finding.holders.end()));
  if (is_named) {
    for (const Identity& member : entry->ledger.members) finding.members.insert(member.id);
  }
  // The store has the successor of each configuration that was handed over while it was up.
  for (const auto& [id, next] : store.successors) {
    if (next.members.empty() || next.generation <= store.newest.generation || listed.contains(next.id) ||
        store.successors.contains(next.id) || is_named)
      continue;
    for (const Identity& member : next.members) finding.members.insert(member.id);
  }
  finding.lacks_copies = (is_named || store.is_claimed) && !store.aside && finding.holders.size() < 2;
  return finding;
}

}  // namespace tp::migrate
