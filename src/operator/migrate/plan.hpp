// What a migration is to write, found without writing anything. Blocks.
#pragma once

#include "operator/migrate/migrate.hpp"
#include "operator/migrate/old_etcd.hpp"
#include "operator/migrate/traces.hpp"

namespace tp::migrate {

struct RunPlan {
  RunId run;
  std::optional<RunInfo> info;  // Empty if it is not in the store, or its declaration is damaged.
  uint64_t sequence = 0;        // 0 if it is not known.
  Finding finding;
  bool is_closing = false;
};

// kConflict says what is missing or in doubt, and what to do.
Result<std::vector<RunPlan>> plan_migration(Store& store, const Request& request, const OldEtcd& etcd,
                                            OldCopies copies);

}  // namespace tp::migrate
