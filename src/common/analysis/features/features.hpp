// Face-connected regions of valid cells above FieldSpec::features_above.
#pragma once

#include "common/analysis/stages.hpp"

namespace tp::analysis {

// The most that open regions and faces may take, in a share and in the merge. Past it the analysis fails.
constexpr size_t kMaxShareBorderBytes = size_t{24} << 20;
constexpr size_t kMaxMergeBorderBytes = size_t{96} << 20;

std::unique_ptr<Mapper> feature_mapper(const FieldSpec& field);
std::unique_ptr<Reducer> feature_reducer(const FieldSpec& field);

}  // namespace tp::analysis
