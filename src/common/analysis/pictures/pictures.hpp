// Mid-plane slices and axis projections as PNG files, and a coarse preview of the whole field.
#pragma once

#include "common/analysis/stages.hpp"

namespace tp::analysis {

constexpr uint64_t kMaxPictureSide = 512;
constexpr uint64_t kMaxPreviewSide = 64;

// What their merge holds. It goes by the field's shape, however few of its cells were sent.
uint64_t memory_of_pictures(const FieldSpec& field);

std::unique_ptr<Mapper> picture_mapper(const FieldSpec& field, const Stats& stats);
std::unique_ptr<Reducer> picture_reducer(const FieldSpec& field, const Stats& stats);

}  // namespace tp::analysis
