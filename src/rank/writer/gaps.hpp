// How to tell a user what the first incomplete step of a run lacks.
#pragma once

#include "common/protocol/check.hpp"
#include "rank/launch/launcher.hpp"

namespace tp {

// Such as: step 2 of jet/7 has no blocks. `name` is that of the step.
std::string describe_gap(const Declaration& declaration, const RunProgress& progress, std::string_view name);

// For a gap that no writer is left to fill: the same, with the consequence and the likely remedy.
Error gap_error(const Declaration& declaration, const Launch& launch, const RunProgress& progress,
                std::string_view name);

}  // namespace tp
