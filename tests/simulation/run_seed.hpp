#pragma once

#include "fake/scheduler.hpp"

namespace tp::sim {

struct SeedReport {
  std::optional<Breach> breach;
  Counters counters;
  Duration simulated{0};
  uint64_t fingerprint = 0;  // Two runs that differ in any draw or event differ here.
};

// Starts a pool, runs a workload on it through resizes and faults, ends them, and lets the pool settle.
SeedReport run_seed(uint64_t seed, bool crowded, bool tracing);

}  // namespace tp::sim
