// Computes a share of a derived step, from the store into the store.
#pragma once

#include "helper/upkeep/source.hpp"
#include "helper/upkeep/window.hpp"

namespace tp::upkeep {

// Blocks.
Result<WindowResult> compute_sweep(Store& store, const Source& source, const WindowName& window,
                                   const Sweep& sweep);

// The field with the bound that it has kept, which is the largest FieldResult::error of its sweeps.
FieldSpec with_kept_bound(FieldSpec field, double error);

}  // namespace tp::upkeep
