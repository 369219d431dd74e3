#pragma once

#include "helper/ledger/rules.hpp"
#include "helper/publish/flusher.hpp"

namespace tp {

// Has the holders store the records of a ledger that is to be parked, since salvage and other pools read the
// store alone. A record that is proved lost holds up nothing, nor does one of a closed run that is being
// deleted. False if the oldest step has such a record. The votes of lost records lose their holders.
// Only steps beyond `most_settled`, which it raises, count as headway.
Task<Result<bool>> flush_unpublished(Node& node, Flusher& flusher, RunRef run, MergedLedger& ledger,
                                     StepIndex& most_settled);
// The same while the run's folder is out of the store. The packs go aside.
Task<Result<bool>> flush_aside(Flusher& flusher, RunRef run, const MergedLedger& ledger);

// For a closed run of whole steps that was not finished: has the helpers that answer write the parts which no
// ending names, so that they can be salvaged. None of those was acknowledged, so nothing here is a failure.
Task<> flush_unended(Node& node, RunRef run);

}  // namespace tp
