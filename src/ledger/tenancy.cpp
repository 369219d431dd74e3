#include "ledger/tenancy.hpp"

#include <spdlog/spdlog.h>

#include "store/adoption.hpp"

namespace tp {

bool Tenancy::is_adopted(uint64_t generation) const { return shows_adoption(snapshot, generation); }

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

bool report_adoption(Store& store, const RunId& run, uint64_t generation) {
  if (!shows_adoption(newest_generation(store, run).value_or(0), generation)) return false;
  spdlog::error(
      "another pool has adopted {}. The blocks that this pool had acknowledged and not published are given "
      "up, "
      "also any that it took while it was cut off from the store. Send them to that pool",
      to_string(run));
  return true;
}

}  // namespace tp
