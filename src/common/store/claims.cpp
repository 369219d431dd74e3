#include "common/store/claims.hpp"

#include "common/format/envelope.hpp"
#include "common/format/layout.hpp"
#include "common/store/keys.hpp"

namespace tp {

Result<std::optional<PoolName>> heir_of_first_claim(Store& store, const RunId& run) {
  const Result<StoredSnapshot> newest = read_newest_snapshot(store, run);
  if (!newest && !is_damage(newest.error())) return fail(newest.error());
  if (!newest || newest->snapshot.pool.id.empty()) return std::nullopt;
  const auto claims = list_numbered(store, folder_of(layout::claim(run, 0)));
  if (!claims) return fail(claims.error());
  // If version 0.1.0 parked the run, its claims begin at a snapshot that is not marked as free.
  const auto next = claims->upper_bound(0);
  const Result<bool> had_one = next == claims->end() ? true : has_file(store, layout::free(run, next->first));
  return had_one.map([&](bool had) { return had ? std::optional(newest->snapshot.pool) : std::nullopt; });
}

PoolName later_release() { return {"epochs", "of a later release"}; }

Result<> fence_off(Store& store, const RunId& run, uint64_t snapshot) {
  const std::string key = layout::claim(run, snapshot);
  // This release has only just declared any other, and an exclusive create takes several requests.
  if (run.uid != uid_of_earlier_run(run)) return store.put(key, {wrap(FileKind::kClaim, later_release())});
  return first_of(store, key, FileKind::kClaim, later_release())
      .and_then([&](const PoolName& holder) -> Result<> {
        if (holder.id == later_release().id) return {};
        return fail(Code::kConflict, "{} belongs to another pool that uses this store ({})", to_string(run),
                    holder.place);
      });
}

Result<Currency> currency_of(Store& store, const RunId& run, const StoredSnapshot& stored) {
  const auto links = list_numbered(store, layout::epoch_folder(run));
  if (!links) return fail(links.error());
  if (links->empty()) return currency_by_claims(store, run, stored);
  return store.read_all(layout::epoch(run, links->rbegin()->first))
      .and_then([](const Buffer& bytes) { return unwrap<EpochLink>(FileKind::kEpoch, bytes.span()); })
      .map([&](const EpochLink& head) {
        const bool is_current = !has_members(head.kind) && head.snapshot == stored.generation;
        return is_current ? Currency::kCurrent : Currency::kSuperseded;
      });
}

Result<Currency> currency_by_claims(Store& store, const RunId& run, const StoredSnapshot& stored) {
  const Result<bool> free = has_file(store, layout::free(run, stored.generation));
  if (!free) return fail(free.error());
  const Result<PoolName> claim =
      store.read_all(layout::claim(run, stored.generation)).and_then([](const Buffer& bytes) {
        return unwrap<PoolName>(FileKind::kClaim, bytes.span());
      });
  if (!claim && !is_damage(claim.error())) return fail(claim.error());
  if (claim ? claim->id != later_release().id : claim.error().code != Code::kNotFound)
    return Currency::kSuperseded;
  if (*free) return Currency::kCurrent;
  return stored.snapshot.pool.id.empty() ? Currency::kUnknown : Currency::kSuperseded;
}

}  // namespace tp
