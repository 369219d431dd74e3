// Takes a run from a pool that may still be alive. That pool may be about to create a manifest, and no store
// can stop a write that is on its way. So an assembler leaves a draft and then looks for an adoption, and an
// adopter marks the run and then looks for a draft. At least one of them sees the other. Every call blocks.
#pragma once

#include "store/claims.hpp"

namespace tp {

// Whether a snapshot shows that the ledger of `generation` has been taken away.
constexpr bool shows_adoption(uint64_t snapshot, uint64_t generation) {
  return generation > 0 && snapshot >= generation + kAdoptionLeap / 2;
}

// Once this has succeeded, the manifest of a ledger of `generation` may be created at any later time. Its
// files must be durable. The draft goes when the step's folder is tidied.
Result<> leave_draft(Store& store, const RunId& run, StepIndex step, uint64_t generation,
                     const Buffers& manifest);

// Claims a copy of the newest snapshot, whoever has that. Its generation supersedes the former pool's ledger.
// A step that has a draft is published first. If the call fails, no pool may have the run until it is
// repeated.
Result<> adopt_run(Store& store, const RunId& run, const PoolName& pool);

}  // namespace tp
