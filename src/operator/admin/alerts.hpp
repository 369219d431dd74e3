// What needs an operator's attention, in words. No I/O.
#pragma once

#include <set>

#include "operator/admin/health.hpp"

namespace tp {

// Saved blocks that one more lost disk could destroy.
struct Exposure {
  double bytes = 0;
  double seconds = 0;  // The age of the oldest.
};
Exposure exposure_of(const HelperReports& reports);

// The machines of programs that helpers have refused in the last minute, by their wire version.
std::map<uint8_t, std::set<std::string>> refused_hosts(const HelperReports& reports);

// What is wrong with etcd, the store and the helpers, in words.
std::vector<std::string> pool_alerts(const PoolStatus& pool, const HelperReports& reports,
                                     const Result<ServiceHealth>& services);
// What is wrong with a listing of the runs that have left the pool.
std::vector<std::string> listing_alerts(const Result<LeftRuns>& left);
// The runs' troubles. The worst come first, so that many ended runs do not hide one whose ranks wait.
std::vector<std::string> run_alerts(std::vector<std::pair<RunId, RunHealth>> runs);

}  // namespace tp
