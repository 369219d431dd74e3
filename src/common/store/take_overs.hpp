// `tidepool take-over` leaves an empty file in the store, for helpers that it has not told.
#pragma once

#include "common/store/store.hpp"

namespace tp {

constexpr const char* kTakeOvers = ".pools/take-overs";

// By any pool, at any time. Blocks.
inline Result<bool> was_taken_over(Store& store) {
  return store.list(kTakeOvers).map([](const std::vector<StoreEntry>& files) { return !files.empty(); });
}

}  // namespace tp
