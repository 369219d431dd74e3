// Asking a scheduler for helpers, through a program of the operator's.
#pragma once

#include <filesystem>

#include "operator/admin/seeds.hpp"

namespace tp::scaling {

// The active helpers to drain so that `size` are left: from the fullest failure domains, and never a seed.
std::vector<HelperId> choose_leavers(const PoolStatus& pool, const SeedList& seeds, int size);

// Runs `PROGRAM POOL_FILE WANTED ACTIVE [HELPER_TO_DRAIN...]`, with no shell, and with the active helpers'
// ids in TIDEPOOL_ACTIVE_HELPERS, one a line. TIDEPOOL_SPARE_HELPERS has all that choose_leavers() would
// take. Blocks. If it runs past `limit`, it is killed with its process group.
Result<> run_hook(const std::filesystem::path& program, const std::filesystem::path& pool_file, int size,
                  const PoolStatus& pool, Duration limit);

}  // namespace tp::scaling
