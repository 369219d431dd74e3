#include "helper/declare.hpp"

#include "ledger/chain.hpp"
#include "node/directory.hpp"
#include "store/results.hpp"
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
  Result<RunEntry> left = recall_run(store, id, pool);
  if (left && (left->closed() || left->ledger.number > 0))
    return check_owner(id.name, left->owner, who).map([&] { return std::move(*left); });
  if (!left && left.error().code != Code::kNotFound) return left;

  const Result<std::string> owner = claim_name(store, id.name, who);
  if (!owner) return fail(owner.error());

  const Result<uint64_t> sequence = next_sequence(store, id);
  if (!sequence) return fail(sequence.error());
  // The clock puts it after runs that have been moved out of the store, and tells it from one of its name.
  Result<RunInfo> info =
      declare_run(store, {declaration, *owner, std::max(*sequence, static_cast<uint64_t>(unix_ms))});
  if (!info) return fail(info.error());
  // If another has declared it meanwhile and gone on, the create of its first link shows that.
  return entry_of(std::move(*info), {});
}

}  // namespace tp
