// The main figures of a run's fields over all its steps: those that are there, and those of which only the
// summary is. Calls block.
#pragma once

#include "results/reader/describe.hpp"
#include "results/reader/series.hpp"

namespace tp {

// For one field, on its coarsest level. It has a list for "step", "time", "kept" and each figure, and one for
// each of "plugins". kNotFound if there are steps, and none has the field.
Result<Json> describe_summaries(const Run& run, const std::string& field);

// It has no variables, but the track "kept" and one such as "u_max" for each figure of these fields, or of
// all that are not static. A step that lacks the field has NaN there.
Result<Dataset> dataset_of_summaries(const Reader& reader, const SeriesChoice& choice,
                                     const std::vector<std::string>& fields);

}  // namespace tp
