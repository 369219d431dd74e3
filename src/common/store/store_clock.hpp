#pragma once

#include "common/store/store.hpp"

namespace tp {

struct StoreClock {
  // The time of day by another clock than this process's, to a second. Nothing if the store tells none.
  std::optional<int64_t> unix_ms;
  bool is_shared_folder = false;  // Other machines may have dated its files.
};

// Blocks.
Result<StoreClock> read_store_clock(Store& store);

}  // namespace tp
