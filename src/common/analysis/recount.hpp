// Statistics that count each node once, of a field whose stored boxes share faces. A writer counts all its
// nodes, since it cannot know which a neighbour has too. So these are taken from the decoded values.
#pragma once

#include "common/analysis/stages.hpp"

namespace tp::analysis {

// The share must outlive it.
std::unique_ptr<Mapper> recount_mapper(const AnalysisShare& share);
// Sets `result` when it finishes.
std::unique_ptr<Reducer> recount_reducer(Dtype dtype, std::optional<Stats>& result);

}  // namespace tp::analysis
