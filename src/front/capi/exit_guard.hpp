// Pools that the program does not close. They get their time, and a loss fails the process.
#pragma once

#include "front/capi/writing.hpp"

namespace tp::capi {

void prepare_exit_guard();
// Until end_unclosed().
void guard_at_exit(tidepool_pool* pool);
// Precedes every call on a pool.
void arm_exit_guard();
// Turns an exit status of 0 into 120.
void note_loss_for_exit();
// Precedes a put, which is slowed while another thread's exit waits. Returns the time that it took.
[[nodiscard]] Duration give_way_to_exit();
// For a pool that is about to be freed: does what the exit would have done.
void end_unclosed(tidepool_pool* pool);

}  // namespace tp::capi
