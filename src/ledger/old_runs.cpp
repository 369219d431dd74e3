#include "ledger/old_runs.hpp"

#include "ledger/succession.hpp"
#include "store/claims.hpp"

namespace tp {
namespace {

std::string merge_key(const RunId& run, const PoolName& pool) {
  return fmt::format("{}/old-{}", records_folder(run), layout::escape(pool.id));
}

// True if this release has had the ledger before the snapshot, or has recorded its members after it.
Result<bool> is_followed(Store& store, const RunId& run, const PoolName& pool, uint64_t snapshot) {
  const Result<LedgerConfig> record = foreign_members(store, run, PoolName());  // Of any pool.
  if (!record && !is_damage(record.error())) return fail(record.error());
  if (record && !record->parked() && (record->generation >= snapshot || !is_old(*record))) return true;
  return read_old_merge(store, run, pool).map([&](const std::optional<OldMerge>& merge) {
    return merge && merge->generation < snapshot;
  });
}

}  // namespace

Result<OldLedger> find_old_ledger(Store& store, const RunId& run, const PoolName& pool, uint64_t parked) {
  const Result<RunInfo> info = read_run_info(store, run);
  if (!info && info.error().code != Code::kCorrupt) return fail(info.error());
  if (info && info->has_intact_mark) return OldLedger::kAccountedFor;  // No earlier release wrote that.
  const Result<bool> closed = has_file(store, layout::closed(run));
  if (!closed) return fail(closed.error());
  if (*closed) return OldLedger::kEnded;
  const Result<Claimable> claim = check_claim(store, run, pool, parked);
  if (!claim && claim.error().code != Code::kConflict) return fail(claim.error());
  if (!claim || claim->newest.generation >= kAdoptionLeap) return OldLedger::kEnded;
  const Result<bool> followed = is_followed(store, run, pool, claim->newest.generation);
  if (!followed) return fail(followed.error());
  if (*followed) return OldLedger::kAccountedFor;
  if (claim->mine) return OldLedger::kClaimed;
  if (claim->newest.generation == parked) return OldLedger::kAccountedFor;
  return currency_of(store, run, claim->newest).map([](Currency currency) {
    return currency == Currency::kSuperseded ? OldLedger::kUnsettled : OldLedger::kAccountedFor;
  });
}

Result<> check_no_old_members(Store& store, const RunId& run, const PoolName& pool) {
  const Result<OldLedger> found = find_old_ledger(store, run, pool, 0);
  if (!found) return fail(found.error());
  if (*found != OldLedger::kClaimed) return {};
  return fail(Code::kUnavailable,
              "an earlier release left the ledger of {} with helpers that etcd no longer names. Start every "
              "helper that has a folder. If those are gone, run `tidepool adopt`",
              to_string(run));
}

Result<bool> lies_in_store(Store& store, const RunId& run) {
  const Result<Currency> currency =
      read_newest_snapshot(store, run).and_then([&](const StoredSnapshot& newest) {
        return currency_of(store, run, newest);
      });
  if (!currency && !is_damage(currency.error())) return fail(currency.error());
  return currency == Currency::kCurrent;
}

Result<> note_old_merge(Store& store, const RunId& run, const PoolName& pool, const OldMerge& merge) {
  return store.create(merge_key(run, pool), {wrap(FileKind::kSuccessor, merge)}).map([](bool /*created*/) {});
}

Result<std::optional<OldMerge>> read_old_merge(Store& store, const RunId& run, const PoolName& pool) {
  const Result<Buffer> bytes = store.read_all(merge_key(run, pool));
  if (!bytes && bytes.error().code == Code::kNotFound) return std::nullopt;
  return bytes.and_then(
      [](const Buffer& read) { return unwrap<OldMerge>(FileKind::kSuccessor, read.span()); });
}

}  // namespace tp
