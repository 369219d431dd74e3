// What the ADIOS2 engine needs of the library beyond its public interface. It is not installed.
#pragma once

#include <tidepool/tidepool.h>

extern "C" {

// The run that tidepool_open() would choose. The text lasts until the thread's next such call.
TIDEPOOL_API tidepool_status tidepool_engine_default_run(tidepool_pool* pool, const char* name,
                                                         const char** run);

// The newest run that has a complete step, or an empty text. It lasts likewise.
TIDEPOOL_API tidepool_status tidepool_engine_last_run(tidepool_pool* pool, const char* name,
                                                      const char** run);

// Whether the run was finished before it was opened.
TIDEPOOL_API bool tidepool_engine_was_finished(const tidepool_sim* sim);

// TIDEPOOL_CLOSED if an earlier job has left the run open, and a later run has steps. It is then given up.
TIDEPOOL_API tidepool_status tidepool_engine_leave_if_superseded(tidepool_sim* sim);

// As tidepool_step_after_saved(), of the runs that are newer than `run`. TIDEPOOL_NOT_FOUND if they have no
// step, and TIDEPOOL_TIMEOUT if the pool has not listed them within `seconds`. Zero means `open_timeout`.
// It waits for the steps of `run` too, unless that is the run of `sim`.
TIDEPOOL_API tidepool_status tidepool_engine_step_after(tidepool_sim* sim, const char* run, double seconds,
                                                        int64_t* number);
}
