#include "store/claims.hpp"

#include "format/envelope.hpp"
#include "format/layout.hpp"
#include "store/agreeing_store.hpp"
#include "store/keys.hpp"

namespace tp {
namespace {

Result<std::optional<PoolName>> read_claim(Store& store, const RunId& run, uint64_t generation) {
  const Result<Buffer> bytes = store.read_all(layout::claim(run, generation));
  if (!bytes && bytes.error().code == Code::kNotFound) return std::nullopt;
  if (!bytes) return fail(bytes.error());
  return unwrap<PoolName>(FileKind::kClaim, bytes->span());
}

tl::unexpected<Error> taken(const RunId& run, const PoolName& holder) {
  return fail(Code::kConflict,
              "{} belongs to another pool that uses this store ({}). Use that pool or another run name, or "
              "stop that pool with `tidepool down` or SIGTERM. If it is gone for good, run `tidepool adopt`",
              to_string(run), holder.place);
}

// Returns the pool whose claim counts.
Result<PoolName> create_claim(Store& store, const RunId& run, uint64_t generation, const PoolName& pool) {
  return first_of(store, layout::claim(run, generation), FileKind::kClaim, pool);
}

}  // namespace

Result<Claimable> check_claim(Store& store, const RunId& run, const PoolName& pool, uint64_t parked) {
  Result<StoredSnapshot> newest = read_newest_snapshot(store, run);
  if (!newest) return fail(newest.error());
  if (newest->generation < parked)
    return fail(Code::kNotFound, "the store lacks {}", layout::ledger(run, parked));
  const Result<std::optional<PoolName>> claim = read_claim(store, run, newest->generation);
  if (!claim) return fail(claim.error());
  if (const std::optional<PoolName>& holder = *claim) {
    if (holder->id != pool.id) return taken(run, *holder);
    return Claimable{std::move(*newest), true};
  }
  const PoolName& writer = newest->snapshot.pool;
  if (newest->generation != parked && !writer.id.empty() && writer.id != pool.id) {
    const Result<bool> free = has_file(store, layout::free(run, newest->generation));
    if (!free) return fail(free.error());
    if (!*free) return taken(run, writer);
  }
  return Claimable{std::move(*newest)};
}

Result<Claimable> claim_run(Store& store, const RunId& run, const PoolName& pool, uint64_t parked) {
  Result<Claimable> claimable = check_claim(store, run, pool, parked);
  if (!claimable) return claimable;
  // Also if the claim is there, since its writer may have died before it was durable.
  const Result<PoolName> holder = create_claim(store, run, claimable->newest.generation, pool);
  if (!holder) return fail(holder.error());
  if (holder->id != pool.id) return taken(run, *holder);
  return claimable;
}

Result<Claimable> decide_claim(Store& store, const RunId& run, const PoolName& pool, uint64_t parked) {
  Result<Claimable> claimable = check_claim(store, run, pool, parked);
  if (!claimable || claimable->mine) return claimable;
  const Result<bool> is_undecided = has_vote_for(store, layout::claim(run, claimable->newest.generation));
  if (!is_undecided) return fail(is_undecided.error());
  if (!*is_undecided) return claimable;
  return claim_run(store, run, pool, parked).map([](Claimable claimed) {
    claimed.mine = true;
    return claimed;
  });
}

Result<> claim_live_run(Store& store, const RunId& run, const PoolName& pool, uint64_t generation) {
  const Result<StoredSnapshot> newest = read_newest_snapshot(store, run);
  if (!newest) return fail(newest.error());
  if (newest->generation > generation) return {};
  return create_claim(store, run, newest->generation, pool).map([](const PoolName& /*holder*/) {});
}

Result<> free_run(Store& store, const RunId& run, uint64_t generation) {
  return store.put(layout::free(run, generation), {});
}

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
  const Result<bool> free = has_file(store, layout::free(run, stored.generation));
  if (!free) return fail(free.error());
  const Result<bool> claimed = has_file(store, layout::claim(run, stored.generation));
  if (!claimed) return fail(claimed.error());
  if (*claimed) return Currency::kSuperseded;
  if (*free) return Currency::kCurrent;
  return stored.snapshot.pool.id.empty() ? Currency::kUnknown : Currency::kSuperseded;
}

}  // namespace tp
