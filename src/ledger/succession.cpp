#include "ledger/succession.hpp"

#include "store/claims.hpp"

namespace tp {
namespace {

std::string record_key(const RunId& run, uint64_t generation, std::string_view pool) {
  return fmt::format("{}/{:012}-{}", records_folder(run), generation, layout::escape(pool));
}

Result<LedgerConfig> read_config(Store& store, const std::string& key) {
  return store.read_all(key).and_then(
      [](const Buffer& bytes) { return unwrap<LedgerConfig>(FileKind::kSuccessor, bytes.span()); });
}

// Or 0, if the file is no record.
uint64_t generation_in(const StoreEntry& file) {
  return file.is_folder ? 0 : layout::number_in(file.name.substr(0, file.name.find('-'))).value_or(0);
}

// Of this pool's newest record, or 0.
Result<uint64_t> newest_record(Store& store, const RunId& run, const PoolName& pool) {
  const std::string folder = records_folder(run);
  return store.list(folder).map([&](const std::vector<StoreEntry>& files) {
    uint64_t newest = 0;
    for (const StoreEntry& file : files) {
      const uint64_t generation = generation_in(file);
      if (folder + '/' + file.name == record_key(run, generation, pool.id))
        newest = std::max(newest, generation);
    }
    return newest;
  });
}

Result<LedgerConfig> last_successor(Store& store, const RunId& run, const LedgerConfig& config) {
  return old_successors(store, run, config).map([&](const std::vector<LedgerConfig>& later) {
    return later.empty() ? config : later.back();
  });
}

// A backup may have a swap that nobody heard of, and the pool may have made that generation anew since.
Result<bool> replaces(Store& store, const LedgerConfig& newest, const RunEntry& run) {
  if (newest.generation != run.ledger.generation) return newest.generation > run.ledger.generation;
  if (!newest.parked()) return newest.id != run.ledger.id;
  if (run.ledger.parked()) return false;
  return has_file(store, layout::free(run.declaration.id, newest.generation));
}

// The entry of a run whose newest ledger is the snapshot of `generation`.
Result<RunEntry> parked_at(Store& store, RunEntry run, uint64_t generation, const PoolName& pool) {
  // The next generation can only have been made from this pool's members.
  const uint64_t own = run.ledger.parked() ? run.ledger.generation : run.ledger.generation + 1;
  const Result<Claimable> claim = check_claim(store, run.declaration.id, pool, own <= generation ? own : 0);
  if (!claim && claim.error().code != Code::kConflict) return fail(claim.error());
  run.ledger = {.generation = claim ? generation : 0};
  run.closed = run.closed && claim;  // Another pool's run is neither this one's to close nor to settle.
  return run;
}

// `declaration` may be null. A damaged one in the store proves nothing.
Result<Whereabouts> find_run(Store& store, const RunId& run, std::optional<uint64_t> sequence,
                             const Declaration* declaration) {
  const Result<RunInfo> info = read_run_info(store, run.by_name());
  if (!info && info.error().code >= Code::kUnavailable) return fail(info.error());
  if (!info) return info.error().code == Code::kNotFound ? Whereabouts::kRemoved : Whereabouts::kInStore;
  // Earlier releases noted no sequence, and declared no run with that mark.
  const bool differs =
      info->declaration.id != run || (sequence ? *sequence != info->sequence : info->has_intact_mark) ||
      (declaration != nullptr && !describe_difference(info->declaration, *declaration).empty());
  return differs ? Whereabouts::kReplaced : Whereabouts::kInStore;
}

}  // namespace

std::string records_folder(const RunId& run) { return layout::run_folder(run) + "/members"; }

Result<LedgerConfig> record_members(Store& store, const RunId& run, const LedgerConfig& config,
                                    const PoolName& pool) {
  const Result<Whereabouts> found = whereabouts_of(store, run, config.origin);
  if (!found) return fail(found.error());
  if (*found != Whereabouts::kInStore) return fail(Code::kNotFound, "{} is not in the store", to_string(run));
  const std::string key = record_key(run, config.generation, pool.id);
  Result<LedgerConfig> first = first_of(store, key, FileKind::kSuccessor, config);
  if (first || first.error().code != Code::kCorrupt) return first;
  return store.put(key, {wrap(FileKind::kSuccessor, config)}).map([&] { return config; });
}

Result<std::vector<LedgerConfig>> old_successors(Store& store, const RunId& run, LedgerConfig config) {
  std::vector<LedgerConfig> later;
  while (config.id != ConfigId{}) {
    Result<LedgerConfig> next = read_config(store, layout::successor(run, static_cast<uint64_t>(config.id)));
    if (!next && next.error().code >= Code::kUnavailable) return fail(next.error());
    if (!next || next->generation <= config.generation) break;
    config = later.emplace_back(std::move(*next));
  }
  return later;
}

Result<bool> is_declared(Store& store, const RunId& run) {
  const Result<RunInfo> info = read_run_info(store, run);
  if (!info && info.error().code >= Code::kUnavailable) return fail(info.error());
  return info || info.error().code != Code::kNotFound;
}

Result<Whereabouts> whereabouts_of(Store& store, const RunId& run, const Origin& origin) {
  return find_run(store, run, origin.sequence, nullptr);
}

Result<Whereabouts> whereabouts_of_entry(Store& store, const RunEntry& run) {
  return find_run(store, run.declaration.id, run.sequence, &run.declaration);
}

Result<LedgerConfig> newest_in_store(Store& store, const RunId& run, const PoolName& pool) {
  const Result<uint64_t> snapshot = newest_generation(store, run);
  if (!snapshot) return fail(snapshot.error());
  const Result<uint64_t> record = newest_record(store, run, pool);
  if (!record) return fail(record.error());
  // A snapshot of the same generation is that of a handover which lost.
  if (*record > 0 && *record >= *snapshot) {
    return store.sync(records_folder(run)).and_then([&] {
      return read_config(store, record_key(run, *record, pool.id));
    });
  }
  if (*snapshot == 0) return LedgerConfig();
  return store.sync(layout::ledger_folder(run)).map([&] { return LedgerConfig{.generation = *snapshot}; });
}

Result<LedgerConfig> foreign_members(Store& store, const RunId& run, const PoolName& pool) {
  const std::string folder = records_folder(run);
  Result<std::vector<StoreEntry>> files = store.list(folder);
  if (!files) return fail(files.error());
  std::ranges::reverse(*files);
  for (const StoreEntry& file : *files) {
    const std::string key = folder + '/' + file.name;
    if (generation_in(file) > 0 && key != record_key(run, generation_in(file), pool.id))
      return read_config(store, key);
  }
  return LedgerConfig();
}

Result<std::optional<RunEntry>> newer_in_store(Store& store, const RunEntry& run, const PoolName& pool) {
  const RunId& id = run.declaration.id;
  // In this order: a snapshot read after the mark of a closed run is its last.
  const Result<bool> closed = has_file(store, layout::closed(id));
  if (!closed) return fail(closed.error());
  RunEntry newer = run;
  if (*closed) {
    const Result<uint64_t> last = newest_generation(store, id);
    if (!last) return fail(last.error());
    newer.ledger = {.generation = *last};
    newer.closed = true;
    return newer;
  }
  Result<LedgerConfig> newest = newest_in_store(store, id, pool);
  if (!newest) return fail(newest.error());
  const Result<LedgerConfig> successor = last_successor(store, id, run.ledger);
  if (!successor) return fail(successor.error());
  if (successor->generation > newest->generation ||
      (successor->generation == newest->generation && newest->parked()))
    *newest = *successor;

  const Result<bool> replaced = replaces(store, *newest, run);
  if (!replaced) return fail(replaced.error());
  if (!*replaced) return std::nullopt;
  if (newest->parked()) {
    Result<RunEntry> parked = parked_at(store, run, newest->generation, pool);
    if (parked && run.ledger.parked() && parked->ledger.generation == run.ledger.generation)
      return std::nullopt;
    return parked;
  }
  newer.ledger = std::move(*newest);
  return newer;
}

}  // namespace tp
