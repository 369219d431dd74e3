// Gives each run that an earlier release left in use its first epoch, while no helper runs. It is all that
// knows those releases' ledgers. Their records need no change.
#pragma once

#include <filesystem>

#include "common/format/ledger_snapshot.hpp"
#include "common/pool/pool_file.hpp"
#include "common/protocol/admin.hpp"

namespace tp::migrate {

struct HelperFolder {
  HelperId id;
  std::filesystem::path path;
  bool is_drained = false;  // Nothing in it is needed.
};

// What only the operator can know.
struct Assurances {
  bool without_missing = false;  // The folders that are not given are gone for good.
  bool vouches = false;          // The folders are this pool's, and it has no others.
};

struct Request {
  PoolFile pool;
  PoolName name;
  std::vector<HelperFolder> folders;
  Assurances assured;
};

// False if migrate() would find nothing of an earlier release in the folders or in etcd. Blocks.
Result<bool> is_needed(const Request& request);

// Returns a line for each run that it has changed. It refuses before it changes anything, and can be repeated
// after a failure or a crash. Blocks.
Result<std::vector<std::string>> migrate(const Request& request);

}  // namespace tp::migrate
