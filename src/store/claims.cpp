#include "store/claims.hpp"

#include "format/envelope.hpp"
#include "format/layout.hpp"
#include "store/keys.hpp"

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
  const Result<bool> claimed = has_file(store, layout::claim(run, stored.generation));
  if (!claimed) return fail(claimed.error());
  if (*claimed) return Currency::kSuperseded;
  if (*free) return Currency::kCurrent;
  return stored.snapshot.pool.id.empty() ? Currency::kUnknown : Currency::kSuperseded;
}

}  // namespace tp
