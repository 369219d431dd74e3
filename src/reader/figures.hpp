// Figures that follow from a field's blocks, and from the statistics of its valid cells.
#pragma once

#include "format/manifest.hpp"

namespace tp {

uint64_t raw_bytes(const FieldResult& field, Dtype dtype);
uint64_t stored_bytes(const FieldResult& field);

// Of the population, as NumPy's default is. NaN if no cell is valid.
double variance(const Stats& stats);

// The lower edge of bin `bin`. The bin after the last gives the last one's upper edge.
double bin_edge(const Histogram& histogram, size_t bin);

// Estimates the quantile that interpolates linearly between the two nearest values, as NumPy's default does.
// `probability` is from 0 to 1. NaN if no cell is valid.
double quantile(const Stats& stats, double probability);
// No estimate is further than this from the quantile of the raw values: one bin's width at most.
double quantile_error(const Stats& stats);

}  // namespace tp
