// The features, pictures and plug-ins of a derived step, which run on its stored blocks as any step's do.
#pragma once

#include "common/store/store.hpp"
#include "helper/upkeep/window.hpp"

namespace tp::upkeep {

// What an analyst takes. It has only the fields that ask.
struct AnalysedStep {
  Declaration declaration;
  Manifest manifest;
};
AnalysedStep to_analyse(const WindowPlan& plan, const WindowResult& result);
// Once the manifest has the analyses.
void take_analyses(AnalysedStep step, WindowResult& result);

// For a process that is no helper, and so has no plug-ins. Blocks.
Result<> analyse_alone(Store& store, const WindowPlan& plan, WindowResult& result);

}  // namespace tp::upkeep
