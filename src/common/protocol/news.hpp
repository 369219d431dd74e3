// How a waiting reader hears that a run has gone on. It is only a reason to look: the store alone says what
// is published.
#pragma once

#include "common/env/loop.hpp"
#include "common/env/network.hpp"
#include "common/format/declaration.hpp"

namespace tp {

struct News {
  std::optional<StepIndex> published;  // From a member of the run's ledger.
  std::vector<Address> members;        // From any other helper. Empty if the run has none.
  MSGPACK_DEFINE(published, members)
};

// To any helper. A member answers once its count is not `known`, or it is a member no longer, or after kHold.
struct AwaitNews {
  static constexpr uint16_t kType = 163;
  static constexpr Duration kHold = 1s;
  using Reply = News;
  RunId run;
  std::optional<StepIndex> known;
  MSGPACK_DEFINE(run, known)
};

}  // namespace tp
