#include "ledger/parked.hpp"

#include "format/envelope.hpp"
#include "format/layout.hpp"
#include "ledger/succession.hpp"
#include "ledger/tenancy.hpp"
#include "node/tidy.hpp"
#include "store/claims.hpp"
#include "store/run_files.hpp"

namespace tp {
namespace {

Result<ParkedLedger> read_inherited(Store& store, const RunId& run) {
  const Result<StoredSnapshot> newest = read_newest_snapshot(store, run);
  if (!newest) return fail(newest.error());
  return catch_up(store, run, {newest->generation, from_snapshot(newest->snapshot)});
}

// Where a ledger is parked while its run's folder is out of the store.
std::string aside_folder(const RunEntry& run) {
  return fmt::format(".removed/{:016x}-{}", checksum(bytes_of(layout::run_folder(run.declaration.id))),
                     run.sequence.value_or(0));
}

std::string aside(const RunEntry& run, uint64_t generation) {
  return fmt::format("{}/{:012}", aside_folder(run), generation);
}

}  // namespace

Result<ParkedLedger> catch_up(Store& store, const RunId& run, ParkedLedger parked) {
  const Result<StepIndex> published = count_published(store, run);
  if (!published) return fail(published.error());
  if (*published > 0) {
    if (const Result<> synced = store.sync(layout::manifest_folder(run)); !synced)
      return fail(synced.error());
  }
  if (*published > parked.ledger.published) {
    // No assembler will look at the last step again. A damaged manifest must not stop the run.
    const Result<bool> tidied = tidy_if_published(store, {run, *published - 1});
    if (!tidied && tidied.error().code != Code::kCorrupt) return fail(tidied.error());
  }
  parked.ledger.published = std::max(parked.ledger.published, *published);
  return parked;
}

Result<> write_parked(Store& store, const RunEntry& run, uint64_t generation, const MergedLedger& ledger,
                      const PoolName& pool) {
  const Result<Whereabouts> found = whereabouts_of_entry(store, run);
  if (!found) return fail(found.error());
  const std::string key = *found == Whereabouts::kInStore ? layout::ledger(run.declaration.id, generation)
                                                          : aside(run, generation);
  if (!ledger.votes.empty()) report_adoption(store, run.declaration.id, generation);
  LedgerSnapshot snapshot = to_snapshot(ledger);
  snapshot.pool = pool;
  return store.create(key, {wrap(FileKind::kLedgerSnapshot, snapshot)}).map([](bool /*created*/) {});
}

Result<bool> take_back(Store& store, const RunEntry& run) {
  const Result<Whereabouts> found = whereabouts_of_entry(store, run);
  if (!found) return fail(found.error());
  if (*found != Whereabouts::kInStore) return false;
  std::ignore = bring_back(store, run.declaration.id);  // Or else an assembler does.
  const auto snapshots = list_numbered(store, aside_folder(run));
  if (!snapshots) return fail(snapshots.error());
  for (const auto& [generation, size] : *snapshots) {
    const Result<> moved =
        store.read_all(aside(run, generation))
            .and_then([&, key = layout::ledger(run.declaration.id, generation)](const Buffer& bytes) {
              return store.create(key, {bytes});
            })
            .and_then([&, key = aside(run, generation)](bool /*created*/) { return store.remove(key); });
    if (!moved && moved.error().code != Code::kNotFound) return fail(moved.error());
  }
  return true;
}

Result<ParkedLedger> read_parked(Store& store, const RunId& run, uint64_t generation) {
  if (generation == 0) return read_inherited(store, run);
  return store.read_all(layout::ledger(run, generation))
      .and_then(
          [](const Buffer& bytes) { return unwrap<LedgerSnapshot>(FileKind::kLedgerSnapshot, bytes.span()); })
      .map([&](const LedgerSnapshot& snapshot) {
        return ParkedLedger{generation, from_snapshot(snapshot)};
      });
}

Result<LedgerState> read_origin(Store& store, const RunId& run) {
  Result<std::vector<StoreEntry>> files = store.list(layout::ledger_folder(run));
  if (!files) return fail(files.error());
  std::ranges::reverse(*files);
  for (const StoreEntry& file : *files) {
    const std::optional<uint64_t> generation = layout::number_in(file.name);
    if (!generation) continue;
    const Result<bool> claimed = has_file(store, layout::claim(run, *generation));
    if (!claimed) return fail(claimed.error());
    if (!*claimed) continue;  // Its handover lost.
    Result<ParkedLedger> parked = read_parked(store, run, *generation);
    if (!parked && parked.error().code != Code::kCorrupt) return fail(parked.error());
    if (!parked) continue;
    MergedLedger& ledger = parked->ledger;
    for (Vote& vote : ledger.votes) vote.ballot = {};
    return LedgerState{.published = ledger.published, .votes = std::move(ledger.votes), .last = ledger.last};
  }
  return LedgerState();
}

Result<ParkedLedger> take_parked(Store& store, const RunId& run, uint64_t generation, const PoolName& pool) {
  const Result<bool> closed = has_file(store, layout::closed(run));
  if (!closed) return fail(closed.error());
  if (*closed) return fail(closed_error(run));
  const Result<bool> declared = is_declared(store, run);  // A claim would make a part of its folder anew.
  if (!declared) return fail(declared.error());
  if (!*declared) return fail(closed_error(run));
  const Result<Claimable> claim = claim_run(store, run, pool, generation);
  if (!claim) return fail(claim.error());
  ParkedLedger parked{claim->newest.generation, from_snapshot(claim->newest.snapshot)};
  // Nobody has gone on from this pool's own snapshot.
  if (generation > 0 && parked.generation == generation && !claim->mine) return parked;
  return catch_up(store, run, std::move(parked));
}

}  // namespace tp
