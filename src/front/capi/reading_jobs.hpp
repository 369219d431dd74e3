// A run that this process has opened is its job's, whatever its name.
#pragma once

#include "common/format/run_id.hpp"

namespace tp::capi {

void note_own_run(const RunId& run);

}  // namespace tp::capi
