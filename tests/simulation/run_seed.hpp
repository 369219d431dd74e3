#pragma once

#include "fake/scheduler.hpp"

namespace tp::sim {

struct SeedReport {
  std::optional<Breach> breach;
  Counters counters;
  Duration simulated{0};
  uint64_t fingerprint = 0;   // Two runs that differ in any draw or event differ here.
  Duration longest_stall{0};  // Where P6 is promised.
};

enum class Plot : uint8_t {
  kPlain,
  kIdle,
  kHerd,
  kRestored,
  kRestores,
  kHistories,
  kTakeOvers,
  kHungDomain,
  kFullStore,
  kSwings,
  kEtcdOutage,
  kBlackout,
  kRivals,
  kRefill,
  kStriped,
  kLostStripe,
  kCrowded,
  kBurst,
  kMoved,
  kLongQueue,
  kShrink,
  kHog,
  kLostUplink,
  kWide,
  kWidePrivate,
  kJam,
  kDenseJam,
  kSlowDomain,
  kNoQuorum,
  kForgotten,
  kDuels,
  kDark,
  kWhole,
  kSlowMount,
  kIllShards,
  kLongTail,
  kFullLink,
  kStarvedRanks,
  kStarvedPool,
  kLostDomain,
  kPeak,
  kPeakUnkept,
  kResends,
  kMendedDisk,
};

// Starts a pool, runs a workload on it through resizes and faults, ends them, and lets the pool settle.
SeedReport run_seed(uint64_t seed, Plot plot, uint32_t failures, bool tracing);

}  // namespace tp::sim
