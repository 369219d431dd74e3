// Finds records that no vote names, as the parts of a whole step that was never ended are.
#pragma once

#include "helper/hold/holdings.hpp"

namespace tp {

// The steps of this run of which a helper holds records.
struct HeldSteps {
  static constexpr uint16_t kType = 117;
  using Reply = std::vector<StepName>;
  RunId run;
  MSGPACK_DEFINE(run)
};

inline void serve_held_steps(Node& node, const Holdings& holdings) {
  node.rpc.serve<HeldSteps>(Access::kPoolKey, [&holdings](const HeldSteps& request, const Caller& caller) {
    std::vector<StepName> steps = holdings.steps();
    std::erase_if(steps, [&](const StepName& step) { return step.run != request.run; });
    caller.reply(steps);
  });
}

}  // namespace tp
