// Figures that follow from a field's blocks, and from the statistics of its valid cells.
#pragma once

#include "common/format/manifest.hpp"

namespace tp {

uint64_t raw_bytes(const FieldResult& field, Dtype dtype);
uint64_t stored_bytes(const FieldResult& field);

// What users are shown: the recount if there is one, with the extremes of the raw values.
Stats statistics_of(const FieldResult& field);

// Nothing unless the field asks for features, and they were found without an error.
std::optional<uint64_t> count_of_features(const FieldResult& field);

// Of the population, as NumPy's default is. NaN if no cell is valid.
double variance(const Stats& stats);

// The lower edge of bin `bin`. The bin after the last gives the last one's upper edge.
double bin_edge(const Histogram& histogram, size_t bin);

}  // namespace tp
