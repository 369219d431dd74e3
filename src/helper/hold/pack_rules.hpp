// When a pack is written, and how large it may be. No I/O.
#pragma once

#include "common/env/loop.hpp"

namespace tp {

constexpr size_t kWorthAFile = 20;  // Records. The margin over 16 pays for manifests and remainders.
constexpr uint64_t kMostPackBytes = uint64_t{48} << 20;
constexpr int kWriters = 4;  // Of a helper. While some read records back, the others write.
// Of a pack's headers, decoded. Its writer and each of its readers have them all in memory.
constexpr uint64_t kMostIndexBytes = uint64_t{2} << 20;
constexpr Duration kLongestWait = 90s;  // Longer than a slow burst and its stragglers.

// A helper's unwritten records of one step.
struct Unwritten {
  size_t records = 0;
  uint64_t bytes = 0;
};

// How long they may wait for more records, or for the assembler.
Duration wait_for_more(const Unwritten& unwritten, size_t step_blocks, bool cache_crowded);

// Packs that nobody waits for leave the link to intake, until their oldest record has this age.
constexpr Duration kLongestYield = 30s;

// How a helper watches those that are to write its records.
constexpr Duration kLookInterval = 100ms;
constexpr Duration kSurveyInterval = 2s;
constexpr Duration kCrowdedSurveyInterval = 500ms;
constexpr Duration kPartnerPatience =
    5s;  // A silent packer still has its copy, and may only be short of CPU.
constexpr Duration kLongestTrust = kLongestWait + 10s;
constexpr Duration kProofLasts = 1s;    // As long as any partner is counted on without being asked.
constexpr Duration kLookingRest = 5us;  // After a look at all that it holds, for each thing.
// How long a repair relies on a store that has not answered, before it turns to other helpers.
constexpr Duration kStoresTurn = 500ms;
// A write that takes so long is taken never to reach the store.
constexpr Duration kHungWrite = 10s;

// With a helper that is to send or sync so many bytes.
Duration patience_for(uint64_t bytes);

// Records that are read back for a pack take their memory from the cache, which is full by then.
uint64_t most_read_back_bytes(size_t step_blocks);

}  // namespace tp
