// The little that the generator's processes share while they run.
#pragma once

#include <atomic>

#include "operator/load/record.hpp"

namespace tp::load {

struct Scoreboard {
  std::atomic<uint64_t> ready_ranks;  // They have made their first block, and opened unless they start late.
  std::atomic<Micros> start;          // 0 until it is agreed.
  std::atomic<uint64_t> retries;
  std::atomic<Micros> compressing;  // CPU time for blocks that were digested and compressed ahead.
  std::array<std::atomic<uint64_t>, kMaxSimulations> saved;  // Blocks, by simulation.
};

// In memory that stays shared across fork(). All zero at first.
Result<std::shared_ptr<Scoreboard>> shared_scoreboard();

}  // namespace tp::load
