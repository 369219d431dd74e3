// How much a run has published, counted from its manifests. What helpers count is lost when they go.
#pragma once

#include "common/format/manifest.hpp"
#include "common/store/store.hpp"

namespace tp::dashboard {

struct Volume {
  StepIndex next_step = 0;  // The first that is not counted.
  uint64_t blocks = 0;
  uint64_t raw_bytes = 0;
  uint64_t encoded_bytes = 0;
  bool held_up = false;  // That step is published and cannot be read, so the counts are too low.
};

// With its next step added, which must be published. Blocks.
Result<Volume> count_next_step(Volume volume, Store& store, const Declaration& declaration);

}  // namespace tp::dashboard
