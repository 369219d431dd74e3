// What an earlier release has left in etcd. These calls block.
#pragma once

#include <set>

#include "common/pool/pool_file.hpp"
#include "operator/migrate/old_formats.hpp"

namespace tp::migrate {

struct OldEtcd {
  std::set<HelperId> helpers;  // That have neither drained nor been forgotten.
  std::set<HelperId> forgotten;
  std::set<Incarnation> incarnations;  // Of both kinds.
  std::set<std::filesystem::path> folders;
  std::map<RunId, OldEntry> runs;
};

Result<OldEtcd> read_old_etcd(const PoolFile& pool);
// Waits for the leases of dead helpers to end. kConflict if a helper keeps its own.
Result<> check_no_helper_runs(const PoolFile& pool);
// Removes the entries of those runs, which this release ignores.
Result<> clear_old_etcd(const PoolFile& pool, const OldEtcd& found);

}  // namespace tp::migrate
