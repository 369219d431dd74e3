// Turns what is known of a run's ledger into what operators are shown.
#pragma once

#include "common/protocol/admin.hpp"
#include "common/store/store.hpp"
#include "helper/ledger/rules.hpp"

namespace tp {

constexpr size_t kStepsShown = 8;

RunStatus describe_run(const RunEntry& run, const MemberStates& states);
// From the ledger's snapshot. Blocks.
Result<RunStatus> describe_parked(Store& store, RunEntry run);

}  // namespace tp
