// How a writer makes sure, before it ends a step, that the pool still has the step's earlier parts. Type 10.
#pragma once

#include "common/protocol/names.hpp"

namespace tp {

struct HeldBlock {
  RecordKey key;
  Holders holders;  // Any but the first may have only parity.
  MSGPACK_DEFINE(key, holders)
};

// Any helper takes it, any number of times. It refuses while it can neither find a part nor prove it lost.
struct FindParts {
  static constexpr uint16_t kType = 10;
  struct Reply {
    std::vector<HeldBlock> held;  // With whom to ask the next time.
    std::vector<RecordKey> lost;  // The rest are in the store.
    MSGPACK_DEFINE(held, lost)
  };
  StepName step;
  std::vector<HeldBlock> parts;
  MSGPACK_DEFINE(step, parts)
};

}  // namespace tp
