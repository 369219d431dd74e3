// The processes of a local pool whose folder has been deleted. They are known by the deleted lock files that
// they still hold. They are killed, not drained: a new pool may have the same paths by now.
#pragma once

#include <filesystem>

#include "operator/local/pool_folder.hpp"

namespace tp::local {

// Returns how many there were, once they have ended. Spares the caller.
size_t kill_orphans(const PoolFolder& folder);

// For a process that `up` started in `home`: within a second or two of the folder's deletion, ends the pool's
// other processes and then this one. Does nothing for any other process.
void end_with_folder(const PoolFolder& folder, const std::filesystem::path& home);

}  // namespace tp::local
