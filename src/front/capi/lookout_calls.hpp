// results/reader/lookout.hpp, for the Python package and the ADIOS2 engine, which have waits of their own. It
// is not installed.
#pragma once

#include <tidepool/results.h>

extern "C" {

struct tidepool_results_lookout;

// With a simulation, which may be null, it watches for new runs of that too.
TIDEPOOL_API tidepool_status tidepool_results_lookout_open(const tidepool_results* results,
                                                           const char* simulation,
                                                           tidepool_results_lookout** opened);
// `run` may be null.
TIDEPOOL_API tidepool_status tidepool_results_lookout_wait(tidepool_results_lookout* lookout,
                                                           const tidepool_results_run* run, int64_t from,
                                                           uint32_t period_ms, int* is_look_due);
TIDEPOOL_API void tidepool_results_lookout_close(tidepool_results_lookout* lookout);
}
