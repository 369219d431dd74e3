// Finds what a window's steps ask for, and cuts that into shares.
#pragma once

#include "helper/upkeep/source.hpp"
#include "helper/upkeep/window.hpp"

namespace tp::upkeep {

// The window has the steps from name.first to just below `end`, which are published. Blocks.
Result<WindowPlan> plan_window(const Run& run, WindowName name, StepIndex end, uint32_t length);

Share share_of(const WindowPlan& plan, size_t position);

}  // namespace tp::upkeep
