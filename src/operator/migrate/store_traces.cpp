#include "operator/migrate/store_traces.hpp"

#include "common/format/layout.hpp"
#include "common/store/keys.hpp"

namespace tp::migrate {
namespace {

std::string records_folder(const RunId& run) { return layout::run_folder(run) + "/members"; }
std::string sources_key(const RunId& run) { return records_folder(run) + "/migrated"; }

std::string old_aside_folder(const RunId& run, uint64_t sequence) {
  return fmt::format(".removed/{:016x}-{}", layout::folder_hash(run), sequence);
}

// Nothing if it is absent or damaged.
template <class T>
Result<std::optional<T>> read_if_sound(Store& store, const std::string& key, FileKind kind) {
  Result<T> value =
      store.read_all(key).and_then([&](const Buffer& bytes) { return unwrap<T>(kind, bytes.span()); });
  if (!value && !is_damage(value.error())) return fail(value.error());
  return value ? std::optional(std::move(*value)) : std::nullopt;
}

Result<std::optional<StoredSnapshot>> newest_in(Store& store, const std::string& folder) {
  const auto sizes = list_numbered(store, folder);
  if (!sizes) return fail(sizes.error());
  if (sizes->empty()) return std::nullopt;
  const uint64_t generation = sizes->rbegin()->first;
  return read_if_sound<LedgerSnapshot>(store, fmt::format("{}/{:012}", folder, generation),
                                       FileKind::kLedgerSnapshot)
      .map([&](std::optional<LedgerSnapshot> snapshot) {
        return std::optional(StoredSnapshot{generation, std::move(snapshot).value_or(LedgerSnapshot())});
      });
}

Result<std::map<std::string, OldMembers>> read_configs(Store& store, const std::string& folder) {
  const Result<std::vector<StoreEntry>> files = store.list(folder);
  if (!files) return fail(files.error());
  std::map<std::string, OldMembers> configs;
  for (const StoreEntry& file : *files) {
    if (!file.is_file_ending("")) continue;
    auto config = read_if_sound<OldMembers>(store, folder + '/' + file.name, FileKind::kSuccessor);
    if (!config) return fail(config.error());
    if (*config) configs.emplace(file.name, std::move(**config));
  }
  return configs;
}

Result<> read_snapshots(Store& store, const RunInfo& run, StoreTraces& traces) {
  const RunId& id = run.declaration.id;
  auto newest = newest_in(store, layout::ledger_folder(id));
  if (!newest) return fail(newest.error());
  traces.newest = std::move(*newest).value_or(StoredSnapshot());
  auto aside = newest_in(store, old_aside_folder(id, run.sequence));
  if (aside && !*aside && !traces.is_counted) aside = newest_in(store, old_aside_folder(id, 0));
  return aside.map([&](const std::optional<StoredSnapshot>& found) { traces.aside = found; });
}

Result<> read_claims(Store& store, const RunId& run, const PoolName& pool, StoreTraces& traces) {
  const Result<Currency> currency = currency_by_claims(store, run, traces.newest);
  if (!currency) return fail(currency.error());
  traces.currency = *currency;
  return read_if_sound<PoolName>(store, layout::claim(run, traces.newest.generation), FileKind::kClaim)
      .map([&](const std::optional<PoolName>& claim) {
        traces.is_claimed = claim && claim->id != later_release().id;
        const std::string holder = claim.value_or(traces.newest.snapshot.pool).id;
        traces.is_foreign = *currency == Currency::kSuperseded && !holder.empty() && holder != pool.id &&
                            holder != later_release().id;
      });
}

Result<> read_records(Store& store, const RunId& run, const PoolName& pool, StoreTraces& traces) {
  const auto records = read_configs(store, records_folder(run));
  if (!records) return fail(records.error());
  for (const auto& [name, config] : *records) {
    const std::string generation = fmt::format("{:012}-", config.generation);
    if (name.starts_with(generation))
      traces.records.push_back({config, name == generation + layout::escape(pool.id)});
  }
  return read_configs(store, folder_of(layout::successor(run, 0))).map([&](const auto& successors) {
    for (const auto& [name, config] : successors)
      traces.successors[ConfigId{std::strtoull(name.c_str(), nullptr, 16)}] = config;
  });
}

}  // namespace

// One release made the intact mark and did not yet count. It claimed a run without recording its members.
Result<bool> is_always_counted(Store& store, const RunInfo& run) {
  if (!run.has_intact_mark) return false;
  const RunId& id = run.declaration.id;
  const Result<std::vector<StoreEntry>> records = store.list(records_folder(id));
  if (!records) return fail(records.error());
  const auto is_record = [&](const StoreEntry& file) {
    return file.is_file_ending("") && records_folder(id) + '/' + file.name != sources_key(id);
  };
  if (std::ranges::any_of(*records, is_record)) return true;
  const Result<PoolName> claim = store.read_all(layout::claim(id, 0)).and_then([](const Buffer& bytes) {
    return unwrap<PoolName>(FileKind::kClaim, bytes.span());
  });
  if (!claim && !is_damage(claim.error())) return fail(claim.error());
  return claim ? claim->id == later_release().id : claim.error().code == Code::kNotFound;
}

Result<StoreTraces> read_store_traces(Store& store, const RunInfo& run, const PoolName& pool) {
  const RunId& id = run.declaration.id;
  StoreTraces traces;
  return is_always_counted(store, run)
      .and_then([&](bool is_counted) {
        traces.is_counted = is_counted;
        return count_published(store, id);
      })
      .and_then([&](StepIndex published) {
        traces.published = published;
        return store.sync(layout::manifest_folder(id));
      })
      .and_then([&] { return read_snapshots(store, run, traces); })
      .and_then([&] { return read_claims(store, id, pool, traces); })
      .and_then([&] { return read_records(store, id, pool, traces); })
      .map([&] { return std::move(traces); });
}

Result<> put_aside(Store& store, const RunId& run, uint64_t sequence, const StoredSnapshot& ledger) {
  const std::string key = fmt::format("{}/{:012}", old_aside_folder(run, sequence), ledger.generation);
  return store.create(key, {wrap(FileKind::kLedgerSnapshot, ledger.snapshot)}).map([](bool /*created*/) {});
}

Result<> note_sources(Store& store, const RunId& run, const std::set<HelperId>& helpers) {
  return store.put(sources_key(run), {wrap(FileKind::kMigration, helpers)});
}

Result<std::optional<std::set<HelperId>>> read_sources(Store& store, const RunId& run) {
  return read_if_sound<std::set<HelperId>>(store, sources_key(run), FileKind::kMigration);
}

}  // namespace tp::migrate
