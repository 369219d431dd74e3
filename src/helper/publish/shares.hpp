// How a field's blocks are divided among the helpers that analyse it. No I/O.
#pragma once

#include "common/analysis/analysis.hpp"

namespace tp {

// The shares follow one another through the domain, however the blocks are numbered. That keeps most faces
// between blocks inside a share, where they cost no memory. Their `field` is left for the caller to set.
// They depend on the step alone, and not on the pool, so neither does whether an analysis keeps its limits.
std::vector<AnalysisShare> share_out(const Declaration& declaration, const Manifest& manifest,
                                     const FieldResult& field);
// The most that a pass's merge holds. Nothing for a plug-in or several shares, which have only their limits.
std::optional<uint64_t> memory_to_merge(const FieldSpec& pass, const FieldResult& field);

}  // namespace tp
