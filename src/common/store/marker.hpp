// Tells a store in a bucket from nothing. store_root.hpp does that for a folder. These calls block.
#pragma once

#include "common/store/store.hpp"

namespace tp {

// For writers: leaves the file that tells a store with no run yet from nothing. A folder has it already.
Result<> mark_store(Store& store);
// For a bucket's location as a reader typed it, since any prefix lists as empty. kNotFound unless there is a
// marker or a declared run, or the whole bucket is empty.
Result<> check_holds_store(Store& store, const std::string& location);
// True if it has a marker or a simulation.
Result<bool> shows_a_store(Store& store);

}  // namespace tp
