#include "operator/migrate/traces.hpp"

namespace tp::migrate {

LedgerState state_of(const StoredSnapshot& stored) {
  MergedLedger ledger = from_snapshot(stored.snapshot);
  LedgerState state{.published = ledger.published, .votes = std::move(ledger.votes)};
  state.visits = std::move(ledger.visits);
  state.last = ledger.last;
  return state;
}

bool store_knows_a_copy(const Traces& traces) {
  std::set<ConfigId> known;
  for (const OldRecord& record : traces.store.records) known.insert(record.config.id);
  for (const auto& [id, next] : traces.store.successors) known.insert({id, next.id});
  known.erase(ConfigId{});
  return std::ranges::any_of(traces.copies,
                             [&](const OldCopy& copy) { return known.contains(copy.config.id); });
}

Result<Finding> weigh(const Traces& traces) {
  const StoreTraces& store = traces.store;
  std::vector<const OldMembers*> configs;
  if (traces.entry) configs.push_back(&traces.entry->ledger);
  for (const OldRecord& record : store.records) configs.push_back(&record.config);
  bool is_counted = store.is_counted || std::ranges::any_of(configs, &OldMembers::is_counted);
  for (const OldCopy& copy : traces.copies) {
    configs.push_back(&copy.config);
    is_counted |= copy.won && copy.config.is_counted();
  }
  Result<Finding> finding = is_counted ? weigh_counted(traces) : weigh_uncounted(traces);
  if (!finding) return finding;
  finding->may_have_moved = !is_counted && finding->kind == Finding::Kind::kLive;
  finding->snapshot = store.newest.generation;
  finding->generation = std::max(store.newest.generation, store.aside ? store.aside->generation : 0);
  for (const OldMembers* config : configs)
    finding->generation = std::max(finding->generation, config->generation);
  MergedLedger& ledger = finding->ledger;
  ledger.published = std::max(ledger.published, store.published);
  std::erase_if(ledger.votes, [&](const Vote& vote) { return vote.step < ledger.published; });
  for (Vote& vote : ledger.votes) {
    vote.ballot = kDecided;
    vote.synced = true;
  }
  return finding;
}

}  // namespace tp::migrate
