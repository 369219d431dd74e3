// A step's summary is all that the pool has found out about it: statistics, features, pictures and the
// results of plug-ins. It stays when the pool drops the step's values, and then opens as a step without them.
// Calls block.
#pragma once

#include "results/reader/run.hpp"
#include "results/reader/summary_files.hpp"

namespace tp {

// What is to be stored of a step. kNotFound if that has been deleted meanwhile.
Result<StoredSummary> summarise(const Run& run, const Step& step);

// A summary's figures: the step's manifest without blocks, and with the results of a whole step's fields too.
// kCorrupt unless they are safe to use.
Result<Manifest> decode_summary(const Declaration& declaration, ByteSpan figures);
// `summary` has its figures.
Result<Step> open_summary(const Run& run, const StoredSummary& summary);

// Nothing if the step at this index has none in the store.
Result<std::optional<Step>> stored_summary(const Run& run, StepIndex index);
// The step itself with its figures read, or else its summary. kNotFound if there is neither.
Result<Step> step_or_summary(const Run& run, int64_t number);

// Reads and checks them all.
Result<> check_summaries(const Run& run);

}  // namespace tp
