// Makes, merges and checks the LogHistogram of statistics. The caller holds a DefaultFloatMode.
#pragma once

#include "common/codec/stats.hpp"

namespace tp::codec {

// Bins that would be finer than this many halvings of the largest magnitude are widened.
constexpr int kLogOctaves = 120;

// Whether so many cells share the bins at zero that these say little of their quantiles.
bool is_skewed(const Stats& stats);

// Of valid cells. Their own, or else what their even bins come to.
LogHistogram log_histogram_of(const Stats& stats);

// Widens, sorts and joins any bins, until they are as LogHistogram says for cells that span `range`.
void settle(LogHistogram& histogram, ValueRange range);

// Both have valid cells. The result does not depend on the order of merging.
LogHistogram merge_log_histograms(const Stats& a, const Stats& b);
// The same for many. Its fixed cost is that of a few merges of two.
LogHistogram merge_log_histograms(std::span<const Stats* const> all, ValueRange range);

// Of untrusted statistics whose other figures are plausible.
bool has_plausible_log_histogram(const Stats& stats);

}  // namespace tp::codec
