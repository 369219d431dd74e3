// Room in the store for a step that still lacks blocks. A store cannot be asked to keep room, so it is given
// filler, in the step's folder. Like any file there that no manifest names, that goes with the publication.
#pragma once

#include "protocol/names.hpp"
#include "store/store.hpp"

namespace tp {

// What is about to be written for a later step of the same run.
struct LaterPack {
  StepIndex step = 0;
  uint64_t bytes = 0;
  // Late ranks' blocks are absent from the later steps too. This is the share of such a step that is there.
  double present = 1;
  double raw_step_bytes = 0;
};

// At most what share of a step's raw bytes so many of its blocks have, if each field's are of one size.
double largest_share(const Declaration& declaration, StepIndex step, uint64_t blocks);

// These block. Several helpers may fill one reserve together; each needs a `seed` of its own. Its size goes
// by what later steps have really stored, so it is little more than one of them. `extra` is for the manifest.
Result<> fill_reserve(Store& store, const StepName& step, const LaterPack& later, uint64_t extra,
                      uint64_t seed);
Result<> free_reserve(Store& store, const StepName& step);

}  // namespace tp
