// Who writes which pack, and when. No I/O.
//
// The aim is at most one file for 16 blocks, however a step is scattered: a holder with enough records writes
// its own pack, and the others form teams that write one each.
#pragma once

#include <span>
#include <vector>

#include "env/loop.hpp"

namespace tp {

constexpr size_t kWorthAFile = 20;  // Records. The margin over 16 pays for manifests and remainders.
constexpr uint64_t kMostPackBytes = uint64_t{48} << 20;
constexpr Duration kLongestWait = 90s;  // Longer than a slow burst and its stragglers.

// A helper's unwritten records of one step.
struct Unwritten {
  size_t records = 0;
  uint64_t bytes = 0;
};

// How long they may wait for more records, or for the assembler.
Duration wait_for_more(const Unwritten& unwritten, size_t step_blocks, bool cache_crowded);

// Records that are read back for a pack take memory on top of the cache, which is full by then.
uint64_t most_read_back_bytes(size_t step_blocks);

// True if a drainer should put them in a shared pack. Nobody plans those, so they must be small.
bool worth_sharing_in_drain(const Unwritten& unwritten);

// The time over which the drainers of one machine spread their packs. All at once would flood its link.
Duration drain_spread(size_t helpers_on_machine);

struct StepShape {
  size_t blocks = 0;
  uint64_t raw_block_bytes = 0;  // Their mean. Votes do not tell the size of a record.
  size_t packs = 0;              // Already in the store.
  size_t free_packs = 0;         // So few are not worth a second hop.
};

// Positions in the list of holders. The first writes the pack.
using Team = std::vector<size_t>;

// `records` counts what each holder has yet to write. Each holder is in one team, perhaps by itself. A team
// is made of neighbours in the list, so that the same links serve step after step.
std::vector<Team> form_teams(std::span<const size_t> records, const StepShape& step);

}  // namespace tp
