// What a migration is to write, found without writing anything. Blocks.
#pragma once

#include "helper/node/epoch.hpp"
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
  std::optional<Epoch> linked;  // An earlier attempt gave the same votes this epoch. Only its copies are due.
};

struct FolderContents {
  OldCopies copies;
  std::map<HelperId, std::set<ConfigId>> epochs;  // Of the copies in today's format.
};

// It depends on the votes, so a link tells whether a repeat has found the same.
ConfigId id_of_first(const RunId& run, Epoch epoch, const MergedLedger& ledger);

// kConflict says what is missing or in doubt, and what to do.
Result<std::vector<RunPlan>> plan_migration(Store& store, const Request& request, const OldEtcd& etcd,
                                            FolderContents contents);

}  // namespace tp::migrate
