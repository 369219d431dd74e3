// Estimates of quantiles from a field's statistics, each with a bound on its error that always holds.
#pragma once

#include "common/codec/stats.hpp"

namespace tp {

struct Estimate {
  double value = 0;
  double error = 0;  // The quantile of the raw values is no further from `value`.
};

// Of the quantile that interpolates linearly between the two nearest values, as NumPy's default does.
// `probability` is from 0 to 1. Both are NaN if no cell is valid.
Estimate quantile(const Stats& stats, double probability);

// No estimate's error is larger: one even bin's width at most.
double quantile_error(const Stats& stats);

}  // namespace tp
