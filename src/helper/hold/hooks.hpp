// What a depot needs of the send path.
#pragma once

#include "common/async/task.hpp"
#include "common/format/record.hpp"
#include "common/protocol/names.hpp"

namespace tp {

// Why records go to other helpers.
enum class Errand : uint8_t {
  kRepair,     // One more copy, in another failure domain if possible. This helper stays their packer.
  kSpread,     // The same, but only in another domain.
  kPassOn,     // One more copy, which replaces this helper's and may be in its domain.
  kReinforce,  // One more than the pool's failures need. It gets only the room that a new block would.
};

// Syncs records of one step on other helpers, apart from the partners that have them all, and tells those
// placed(). Gives each record's new holders, or none if it has found no place within a few seconds.
using CopyElsewhere =
    std::function<Task<std::vector<Holders>>(std::vector<Record>, Errand, Holders partners)>;

enum class IntakeLoad : uint8_t {
  kIdle,
  kLight,    // Blocks are streaming in right now.
  kPressed,  // And they may have to wait for whatever else uses the link or the disk.
};

struct IntakeState {
  IntakeLoad load = IntakeLoad::kIdle;
  uint64_t received_bytes = 0;  // Since the helper started.
};

struct DepotHooks {
  CopyElsewhere copy_elsewhere;
  std::function<IntakeState()> intake_load;
};

}  // namespace tp
