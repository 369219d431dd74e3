// Makes a computed window a whole step, like those that writers send.
#pragma once

#include "common/store/store.hpp"
#include "helper/upkeep/window.hpp"

namespace tp::upkeep {

// The window before it must be published. `result` has all the plan's shares. If a rival has been faster, its
// manifest stays. False if the run of windows has been closed, or a rival has stopped this attempt. Blocks.
Result<bool> publish_window(Store& store, const WindowPlan& plan, WindowResult result, int64_t unix_ms);

}  // namespace tp::upkeep
