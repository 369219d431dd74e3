#include "operator/admin/change_failures.hpp"

#include "common/base/poll.hpp"
#include "operator/admin/admin_client.hpp"
#include "operator/admin/bearing.hpp"
#include "operator/admin/seeds.hpp"
#include "operator/admin/services.hpp"

namespace tp {
namespace {

// Empty once the change is complete.
std::string obstacle_to(uint32_t failures, AdminClient& client) {
  const Result<PoolStatus> status = client.pool_status();
  if (!status) return status.error().message;
  const HelperReports reports = client.reports_of(*status);
  const Bearing bearing = bearing_of(*status, reports);
  if (bearing.wanted != failures || bearing.helpers < failures || falls_short(bearing))
    return describe(bearing);
  // A block's holders speak for it, and one that was saved before a rise has only `failures` of them.
  size_t silent = 0;
  for (size_t i = 0; i < reports.size() && failures > 1; ++i) {
    const HelperStatus& helper = status->helpers[i];
    if (reports[i] || helper.state == HelperState::kLost) continue;
    if (helper.state != HelperState::kSilent || ++silent == failures)
      return "Helpers that do not answer may hold blocks with too few copies; bring them back, or forget "
             "them";
  }
  const auto has_moved = [&](const RunSummary& run) {
    return run.ledger.empty() || run.failures == failures;
  };
  return std::ranges::all_of(status->runs, has_moved) ? "" : "Ledgers have yet to move";
}

}  // namespace

Result<> change_failures(const std::filesystem::path& pool_file, uint32_t failures) {
  const Result<PoolFile> pool = read_operator_file(pool_file);
  if (!pool) return fail(pool.error());
  if (Result<> enough = check_seed_count(pool->seeds, failures); !enough) return enough;
  AdminClient client(*pool);
  // That finds a helper that has etcd, which the seeds may have lost.
  if (const Result<PoolStatus> status = client.pool_status(); !status)
    return fail(status.error().code, "{}. Is the pool running?", status.error().message);
  const Result<FailureSetting> set = client.set_failures(failures);
  if (!set) return fail(set.error());
  if (*set == FailureSetting{pool->failures_changed, pool->failures}) return {};
  return replace_failures(pool_file, set->failures, set->changes).map_error([](const Error& error) {
    return Error{error.code, "the pool has the new setting, but its pool file does not: " + error.message};
  });
}

Result<> await_bearing(const std::filesystem::path& pool_file, uint32_t failures, Duration patience,
                       const std::function<void(const std::string&)>& progress) {
  const Result<PoolFile> pool = read_operator_file(pool_file);
  if (!pool) return fail(pool.error());
  AdminClient client(*pool);
  std::string obstacle;
  const bool is_done = poll_until(patience, [&] {
    obstacle = obstacle_to(failures, client);
    if (!obstacle.empty()) progress(obstacle);
    return obstacle.empty();
  });
  if (is_done) return {};
  return fail(Code::kTimeout, "the setting is changed, and the pool has yet to follow it. {}", obstacle);
}

}  // namespace tp
