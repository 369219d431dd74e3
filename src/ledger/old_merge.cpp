#include "ledger/old_merge.hpp"

#include <fmt/ranges.h>

#include <ranges>

#include "ledger/correction.hpp"
#include "ledger/old_copies.hpp"
#include "ledger/old_runs.hpp"
#include "ledger/succession.hpp"
#include "store/claims.hpp"

namespace tp {
namespace {

using OldConfigs = std::map<ConfigId, OldConfig>;

// With no votes yet.
OldConfigs group(const FoundCopies& found) {
  OldConfigs configs;
  for (const auto& [helper, copy] : found) {
    OldConfig& config = configs[copy.config];
    config.id = copy.config;
    config.base = copy.base;
    config.disks[helper.id] = copy.spot;
  }
  return configs;
}

Task<Result<>> read_votes(const FoundCopies& found, OldConfig& config, StepIndex published,
                          const CopyReader& read) {
  for (const auto& [helper, copy] : found) {
    if (copy.config != config.id || copy.end < published) continue;
    Result<LedgerState> state = co_await read(helper, copy.config);
    if (!state) co_return fail(state.error());
    config.copies.emplace_back(std::move(*state));
  }
  co_return Result<>();
}

// True if the store shows that its votes have passed to a snapshot, or to a configuration that is at hand.
Task<Result<bool>> has_heir(Node& node, RunId run, ConfigId config, const OldConfigs& configs,
                            uint64_t snapshot) {
  const LedgerConfig first{.id = config};
  const Result<std::vector<LedgerConfig>> later =
      co_await node.in_store(Lane::kControl, old_successors, run, first);
  if (!later) co_return fail(later.error());
  co_return std::ranges::any_of(*later, [&](const LedgerConfig& next) {
    return next.generation <= snapshot || configs.contains(next.id);
  });
}

size_t without_a_copy(const MemberStates& states) {
  return std::ranges::count_if(states, [](const std::optional<LedgerState>& state) {
    return state && (state->standing == Standing::kWiped || state->standing == Standing::kForgotten);
  });
}

Task<Result<bool>> is_outdated(Node& node, RunRef run, MemberStates states, CopyReader read) {
  const bool is_read = may_hand_over(states);
  if (is_read ? is_recovered(run->ledger) : without_a_copy(states) < kQuorum) co_return false;
  const Result<FoundCopies> found = co_await find_old_copies(node, run->declaration.id);
  if (!found) co_return fail(found.error());
  OldConfigs others = group(*found);
  auto listed = others.extract(run->ledger.id);
  if (!listed && is_recovered(run->ledger)) co_return false;
  OldConfig own = listed ? std::move(listed.mapped()) : OldConfig();
  own.copies = std::move(states);
  const Revision reached = is_recovered(run->ledger) ? own.base : run->modified;
  for (auto& [name, other] : others) {
    if (!is_read && other.disks.size() < kQuorum) continue;
    if (other.base <= reached && !is_outlived(own, other)) continue;  // Its votes cannot change that.
    const Result<> done = co_await read_votes(*found, other, 0, read);
    if (!done) co_return fail(done.error());
    // Members that have no copy have dropped it for a later one, or else its votes are lost anyway.
    if (is_outlived(own, other) || (other.base > reached && (!is_read || follows(other, own))))
      co_return true;
  }
  co_return false;
}

tl::unexpected<Error> unordered(const OldConfig& one, const OldConfig& other) {
  return fail(
      Code::kUnavailable,
      "an earlier release left different votes for the run with {} and with {}, and nothing shows which "
      "are the later. End the helpers with the earlier votes with SIGKILL, and `tidepool forget` them. Those "
      "were out of the pool for longer, or kept a copy of a removed run of this name",
      fmt::join(std::views::keys(one.disks), " "), fmt::join(std::views::keys(other.disks), " "));
}

}  // namespace

Task<Result<OldEntry>> check_old_entry(Node& node, RunRef run, MemberStates states, CopyReader read) {
  // Version 0.1.0 went on from a snapshot without claiming it.
  if (run->claimed && !is_recovered(run->ledger) && without_a_copy(states) == states.size()) {
    const Result<bool> parked = co_await node.in_store(Lane::kControl, lies_in_store, run->declaration.id);
    if (!parked) co_return fail(parked.error());
    if (*parked) {
      const Result<KvOutcome> outcome = co_await node.transact(removal_of(*run));
      co_return outcome.map([](const KvOutcome& /*won_or_superseded*/) { return OldEntry::kRemoved; });
    }
  }
  const Result<bool> outdated = co_await is_outdated(node, run, std::move(states), std::move(read));
  if (!outdated) co_return fail(outdated.error());
  if (!*outdated) co_return OldEntry::kStands;
  // A later run of the name may have been parked.
  const Result<> claimed = co_await node.in_store(Lane::kControl, claim_live_run, run->declaration.id,
                                                  node.pool, run->ledger.generation);
  co_return claimed.map([] { return OldEntry::kOutdated; });
}

Task<Result<ParkedLedger>> merge_old_copies(Node& node, RunRef run, ParkedLedger own, CopyReader read,
                                            OldEntry entry) {
  const RunId& id = run->declaration.id;
  const Result<ParkedLedger> stored = co_await node.in_store(Lane::kControl, read_parked, id, 0);
  const bool has_members = !run->ledger.parked() && entry == OldEntry::kStands;
  const bool is_named = has_members && !is_recovered(run->ledger);
  if (!stored && (!is_named || !is_damage(stored.error()))) co_return fail(stored.error());
  const StepIndex published =
      std::max(stored ? stored->ledger.published : 0, is_named ? own.ledger.published : 0);
  const Result<FoundCopies> found = co_await find_old_copies(node, id);
  if (!found) co_return fail(found.error());

  // An entry of the earlier release is older than every copy of its run's ledger.
  const Revision oldest = run->sequence || entry == OldEntry::kOutdated ? 0 : run->created;
  const OldConfigs listed = group(*found);
  std::vector<OldConfig> configs;
  // Its members drop their copies after this handover, so only a copy that is listed can be ruled out.
  if (has_members && !listed.contains(run->ledger.id))
    configs.push_back({oldest, {LedgerState{.votes = own.ledger.votes}}, true, run->ledger.id});
  for (const auto& [name, bare] : listed) {
    OldConfig& config = configs.emplace_back(bare);
    config.is_named = is_named && name == run->ledger.id;
    if (!config.is_named) {
      Result<bool> spent = config.base < oldest;
      if (!*spent) spent = co_await has_heir(node, id, name, listed, stored ? stored->generation : 0);
      if (!spent) co_return fail(spent.error());
      config.is_spent = *spent;
    }
    if (config.is_spent) continue;
    const Result<> done = co_await read_votes(*found, config, published, read);
    if (!done) co_return fail(done.error());
    config.is_spent = config.copies.empty();
    if (has_members && name == run->ledger.id)
      config.copies.emplace_back(LedgerState{.votes = own.ledger.votes});
  }
  OldVotes merged =
      merge_old_configs(std::move(configs), is_named ? std::span<const Vote>() : stored->ledger.votes,
                        published, is_named ? run->modified : 0);
  if (merged.unordered && listed.contains(merged.unordered->first) &&
      listed.contains(merged.unordered->second))
    co_return unordered(listed.at(merged.unordered->first), listed.at(merged.unordered->second));
  const OldMerge merge{std::max(merged.floor, oldest), own.generation, std::move(merged.outlived)};
  const Result<> noted = co_await node.in_store(Lane::kControl, note_old_merge, id, node.pool, merge);
  if (!noted) co_return fail(noted.error());
  std::erase_if(merged.votes, [&](const Vote& vote) { return vote.step < published; });
  own.ledger.published = published;
  own.ledger.votes = std::move(merged.votes);
  co_return own;
}

}  // namespace tp
