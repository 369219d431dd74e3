// Where the connections of a process, and of the workers that it forks, post how far they have taken a seat.
// All that it says is true, but it may forget. Any thread may use it.
#pragma once

#include "common/protocol/find_step.hpp"

namespace tp {

// A copy of a run, in another pool, has the same id.
uint64_t key_of_seat(std::string_view pool_file, const RunId& run, uint32_t seat);

// It replaces any other place, since a run may have been restored from an older copy.
void post_place(uint64_t key, const SeatPlace& place);
std::optional<SeatPlace> posted_place(uint64_t key);

}  // namespace tp
