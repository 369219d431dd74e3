// Room in the store for a step that still lacks blocks. A store cannot be asked to keep room, so it is given
// filler, in the step's folder. Like any file there that no manifest names, that goes with the publication.
#pragma once

#include "protocol/names.hpp"
#include "store/store.hpp"

namespace tp {

// These block. Several helpers may fill one reserve together; each needs a `seed` of its own.
Result<> fill_reserve(Store& store, const StepName& step, uint64_t bytes, uint64_t seed);
Result<> free_reserve(Store& store, const StepName& step);

}  // namespace tp
