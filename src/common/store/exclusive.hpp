#pragma once

#include "common/store/store.hpp"

namespace tp {

// Races two creates of one key in the store's catalog, so many times. kInvalid if both win. Any number of
// processes may check at once.
Result<> check_exclusive_create(Store& store, int races = 1);

}  // namespace tp
