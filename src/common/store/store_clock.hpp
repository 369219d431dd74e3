#pragma once

#include "common/store/store.hpp"

namespace tp {

// The time of day at the machine that keeps the store, to a second. Nothing if it does not tell. Blocks.
Result<std::optional<int64_t>> read_store_clock(Store& store);

}  // namespace tp
