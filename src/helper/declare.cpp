#include "helper/declare.hpp"

#include "ledger/left_runs.hpp"
#include "ledger/old_runs.hpp"
#include "node/directory.hpp"
#include "store/claims.hpp"
#include "store/run_order.hpp"

namespace tp {

Result<std::string> claim_name(Store& store, const std::string& name, const Principal& who) {
  return first_of(store, layout::owner(name), FileKind::kOwner, who.user)
      .and_then(
          [&](const std::string& owner) { return check_owner(name, owner, who).map([&] { return owner; }); });
}

Result<RunEntry> declare_in_store(Store& store, const Declaration& declaration, const Principal& who,
                                  const PoolName& pool, int64_t unix_ms) {
  const RunId id = declaration.id.by_name();
  // Any other run's first opener may have died before its files were durable.
  if (Result<RunEntry> left = recall_run(store, id, pool);
      left && (left->closed || left->ledger.generation > 0))
    return check_owner(id.name, left->owner, who).map([&] { return std::move(*left); });

  const Result<std::string> owner = claim_name(store, id.name, who);
  if (!owner) return fail(owner.error());

  const Result<uint64_t> sequence = next_sequence(store, id);
  if (!sequence) return fail(sequence.error());
  // The clock puts it after runs that have been moved out of the store, and tells it from one of its name.
  Result<RunInfo> info =
      declare_run(store, {declaration, *owner, std::max(*sequence, static_cast<uint64_t>(unix_ms))});
  if (!info) return fail(info.error());

  const Result<bool> closed = has_file(store, layout::closed(id));
  if (!closed) return fail(closed.error());
  if (!*closed && describe_difference(info->declaration, declaration).empty()) {
    const Result<> known = info->has_intact_mark ? Result<>() : check_no_old_members(store, id, pool);
    if (!known) return fail(known.error());
    if (const Result<Claimable> claimed = claim_run(store, id, pool, 0); !claimed)
      return fail(claimed.error());
  }
  RunEntry entry = entry_of(std::move(*info));
  entry.closed = *closed;
  return entry;
}

}  // namespace tp
