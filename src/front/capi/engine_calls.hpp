// What the ADIOS2 engine needs of the library beyond its public interface. It is not installed.
#pragma once

#include <tidepool/tidepool.h>

// What tidepool_engine_open() adds to a name: a dash and 24 hexadecimal digits.
constexpr size_t kEngineSuffixBytes = 25;
// The last of those, in which one launch's openings differ.
constexpr size_t kEngineOpeningBytes = 12;

extern "C" {

// Opens a run that no other opening has. Its name begins with the declaration's `run`, or the default one.
// `opening` is the same in all its writers, and differs from that of their launch's other openings.
TIDEPOOL_API tidepool_status tidepool_engine_open(tidepool_pool* pool,
                                                  const tidepool_declaration* declaration, uint64_t opening,
                                                  tidepool_sim** sim);

// The number after the steps of the runs before this one. It closes those first, so every writer finds the
// same.
TIDEPOOL_API tidepool_status tidepool_engine_follow(tidepool_sim* sim, int64_t* number);

// The first of those steps that came from this path, in the newest run that has one. With none, it follows
// them as above, unless the last of them notes no paths at all: the number is then 0.
TIDEPOOL_API tidepool_status tidepool_engine_find_file(tidepool_sim* sim, const char* path, int64_t* number);

// For one writer of a run that may replace steps of those before it. It stops none of their writers, but
// tells the ledgers of the open ones.
TIDEPOOL_API tidepool_status tidepool_engine_supersede(tidepool_sim* sim);

// For each writer of a run that may take later appends. It lets those go on while the store is down.
TIDEPOOL_API tidepool_status tidepool_engine_leave_open(tidepool_sim* sim);

// Whether the run takes further steps. It asks only the run's ledger, for as long as that takes.
TIDEPOOL_API tidepool_status tidepool_engine_is_open(tidepool_sim* sim, bool* is_open);

// Whether a later run has published a step, or may yet. It waits for the store only if the run's ledger
// gives cause. If it says no without the store, it checks later: see front/capi/blind_appends.hpp.
TIDEPOOL_API tidepool_status tidepool_engine_is_superseded(tidepool_sim* sim, bool* is_superseded);
}
