// How a field's blocks are divided among the helpers that analyse it. No I/O.
#pragma once

#include "analysis/analysis.hpp"

namespace tp {

// The shares follow one another through the domain, however the blocks are numbered. That keeps most faces
// between blocks inside a share, where they cost no memory. Their `field` is left for the caller to set.
std::vector<AnalysisShare> share_out(const Declaration& declaration, const Manifest& manifest,
                                     const FieldResult& field, size_t helpers);

}  // namespace tp
