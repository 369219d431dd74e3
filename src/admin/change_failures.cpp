#include "admin/change_failures.hpp"

#include "admin/admin_client.hpp"
#include "admin/bearing.hpp"
#include "admin/services.hpp"
#include "base/poll.hpp"

namespace tp {
namespace {

// Empty once the change is complete.
std::string obstacle_to(uint32_t failures, AdminClient& client) {
  const Result<PoolStatus> status = client.pool_status();
  if (!status) return status.error().message;
  const Bearing bearing = bearing_of(*status, client.reports_of(*status));
  if (bearing.wanted != failures || bearing.helpers < failures || falls_short(bearing))
    return describe(bearing);
  const auto has_moved = [&](const RunSummary& run) {
    return run.ledger.empty() || run.failures == failures;
  };
  return std::ranges::all_of(status->runs, has_moved) ? "" : "Ledgers have yet to move";
}

}  // namespace

Result<> change_failures(const std::filesystem::path& pool_file, uint32_t failures) {
  const Result<PoolFile> pool = read_operator_file(pool_file);
  if (!pool) return fail(pool.error());
  AdminClient client(*pool);
  // That finds a helper that has etcd, which the seeds may have lost.
  if (const Result<PoolStatus> status = client.pool_status(); !status)
    return fail(status.error().code, "{}. Is the pool running?", status.error().message);
  if (Result<> set = client.set_failures(failures); !set || pool->failures == failures) return set;
  return replace_failures(pool_file, failures).map_error([](const Error& error) {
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
