// Tells a copy of a store from another way to the same one, which only a new file can.
#pragma once

#include "common/store/store.hpp"

namespace tp {

// True if a store with the same ids is at `location`, and lacks what is written to `store`. Blocks.
Result<bool> has_original_at(Store& store, const std::string& location);

}  // namespace tp
