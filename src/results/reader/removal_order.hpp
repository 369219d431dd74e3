// What `tidepool rm` does, in its own process or in a helper's.
#pragma once

#include "common/protocol/access.hpp"
#include "results/reader/reader.hpp"

namespace tp {

// The run that a command means. A full store cannot show that its pool has closed it.
Result<SeenRun> see_run(const Reader& reader, const SeeRun& request,
                        const std::function<bool(const RunId&)>& is_closed_in_pool);

// That very run, even if it is deleted. kNotFound if it has left the store.
Result<Run> run_as_seen(Store& store, const SeenRun& seen);

// `run` is the one that the order names.
Result<Printout> remove_as_ordered(const Reader& reader, const Run& run, const RemoveResults& order);

}  // namespace tp
