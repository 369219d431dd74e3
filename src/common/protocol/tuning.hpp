// Every tuning constant of the send path. docs/protocol.md gives the reason for each, and none depends on
// the number of ranks, helpers or machines.
#pragma once

#include <algorithm>

#include "common/env/loop.hpp"

namespace tp {

// Windows.
constexpr uint64_t kChunkBytes = uint64_t{128} << 10;    // May always be in flight, and needs no credit.
constexpr uint64_t kPieceBytes = uint64_t{1} << 20;      // The most in a batch of records, and in a frame.
constexpr uint64_t kLeastPartBytes = uint64_t{4} << 10;  // Of a sender whose link drops packets.
constexpr uint64_t kMessageBytes = uint64_t{32} << 10;   // What a piece counts for beyond its bytes.
constexpr uint64_t kLeastCredit = uint64_t{4} << 20;     // A helper's window after idling.
constexpr uint64_t kMostHeldBytes = uint64_t{96} << 20;  // On their way through one uplink or helper.
constexpr Duration kQueueSlack = 50ms;                   // The queue that a window may build.
constexpr Duration kCreditLife = 200ms;
constexpr Duration kLongestHold = 100ms;  // That a helper keeps a request for credit.
constexpr Duration kIdleTime = 1s;        // Ends a burst.

// Parity.
constexpr uint64_t kLeastStripedBytes = kMessageBytes;  // Of a record that gets it instead of a second copy.
constexpr Duration kLongestGap = 20ms;                  // Between two ranks' records that a stripe waits out.

// Hedging.
constexpr Duration kLeastLate = 150ms;
constexpr Duration kMostLate = 500ms;
constexpr int kLateFactor = 3;  // Times what other helpers take.
constexpr uint64_t kLongSyncBytes = uint64_t{16}
                                    << 20;  // Each such part of a piece may take that long again.
constexpr size_t kCallsAtOnce = 3;          // With one question.
constexpr Duration kRetryPause = 2ms;       // Times the failures in a row.
constexpr Duration kMemory = 5s;            // Of a helper's speed, or of an uplink's failure.
constexpr Duration kLongestRest = 30s;      // Of a helper that keeps failing, and of a queued call.
constexpr Duration kLongestSilence = 10s;   // Of more helpers than may be faulty, before others are asked.

// Choosing helpers.
constexpr size_t kBlocksForAHelper = 32;
constexpr size_t kLeastSet = 12;
constexpr size_t kMostUsed = 24;

// A rank's attempt, from the start of the user's call.
constexpr Duration kCommitBy = 1s;
constexpr Duration kAnswerBy = 1900ms;
constexpr Duration kStagedLasts = 2s;  // A commit does not ask whether the holders are still there.

// A shared uplink's signs of life. A rank leaves it after kMostLate without one.
constexpr Duration kBeat = 200ms;
constexpr size_t kRanksOfABeat = 256;  // More take turns.

constexpr size_t kTurnsForACore = 16;  // So many ranks may compress at once.

inline Duration pause_after(uint32_t failures) {
  return std::min<Duration>(kRetryPause * failures, kMostLate);
}

}  // namespace tp
