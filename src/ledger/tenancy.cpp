#include "ledger/tenancy.hpp"

#include "store/claims.hpp"

namespace tp {

bool Tenancy::is_adopted(uint64_t generation) const {
  return generation > 0 && snapshot >= generation + kAdoptionLeap / 2;
}

Result<> Tenancy::allows(uint64_t generation, std::optional<uint64_t> of_run) const {
  if (!declared || (sequence && of_run && sequence != of_run))
    return fail(Code::kUnavailable, "the run has been removed from the store");
  if (is_adopted(generation)) return fail(Code::kUnavailable, "another pool has adopted the run");
  return {};
}

Result<Tenancy> read_tenancy(Store& store, const RunId& run) {
  const Result<uint64_t> snapshot = newest_generation(store, run);
  if (!snapshot) return fail(snapshot.error());
  const Result<RunInfo> info = read_run_info(store, run);
  if (info) return Tenancy{*snapshot, true, info->sequence};
  if (!is_damage(info.error())) return fail(info.error());
  return Tenancy{*snapshot, info.error().code != Code::kNotFound};
}

}  // namespace tp
