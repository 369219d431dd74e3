// How a rank learns what another process has saved, when it finds no room to send the block again. Type 86.
#pragma once

#include "common/protocol/find_parts.hpp"

namespace tp {

// Any helper takes it, any number of times. It completes a commit that is half done.
struct FindVote {
  static constexpr uint16_t kType = 86;
  struct Reply {
    StepIndex published = 0;
    std::optional<HeldBlock> chosen;  // Only of a step that is not published.
    MSGPACK_DEFINE(published, chosen)
  };
  StepName step;
  Slot slot = 0;
  MSGPACK_DEFINE(step, slot)
};

}  // namespace tp
