// What helpers' reports show only when they are laid side by side: an ill shard, and a machine that is set up
// unlike the rest. No I/O.
#pragma once

#include "operator/admin/health.hpp"

namespace tp {

// "2 helpers WHAT: h1 h2", with at most 32 names.
std::string helpers_sentence(const std::vector<HelperId>& ids, std::string_view what);
std::string some_of(std::vector<std::string> names);

// Every shard that was checked, with its trouble if it has one.
std::vector<ShardHealth> shards_of(const HelperReports& reports, const Result<ServiceHealth>& services);
// "Shard 2, at LOCATION, is full: ...". It must have a trouble.
std::string describe(const ShardHealth& shard);

struct SetupFindings {
  std::vector<std::string> alerts;
  std::vector<std::string> notes;  // Worth knowing, and may well be meant.
};
SetupFindings compare_setups(const PoolStatus& pool, const HelperReports& reports);

}  // namespace tp
