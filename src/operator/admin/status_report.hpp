// A pool's status as people and scripts read it.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "operator/admin/bearing.hpp"

namespace tp {

struct Checkup {
  HelperReports reports;
  Result<ServiceHealth> services;
  bool is_of_pool = true;  // With a token it has only the user's runs, and no services.
};

struct StatusReport {
  PoolStatus pool;
  std::optional<Checkup> checkup;       // Needs `runs`.
  std::vector<int64_t> etcd_pids;       // Known only for a local pool.
  std::vector<Result<RunStatus>> runs;  // One for each of pool.runs, or none if they were not asked for.
  Result<LeftRuns> unlisted;            // Counts those that have left etcd, and that pool.runs lacks.
  Result<LeftRuns> unchecked;  // The same, without those that are known to have no unpublished blocks.
  bool no_seed_answers = false;
};

// "active", "draining", "silent" or "lost".
std::string_view state_name(HelperState state);

// "rho 0-3, 7; u 2", cut short if it is long.
std::string describe_blocks(const Declaration& declaration, const std::vector<Slot>& slots);

// "etcd" and "store", each with "ok" and "error", and the store with "shards".
nlohmann::ordered_json services_json(const Result<ServiceHealth>& services, const HelperReports& reports);
// "failures", and "bears" with "helpers", "domains" and "cause".
nlohmann::ordered_json bearing_json(const Bearing& bearing);
// "state", "troubles" and the figures.
nlohmann::ordered_json health_json(const RunFigures& figures, const RunHealth& health);

nlohmann::ordered_json status_json(const StatusReport& report);
// Unless it is to list `all`, a large pool's active helpers and untroubled runs are only counted.
std::string status_text(const StatusReport& report, bool all = false);

}  // namespace tp
