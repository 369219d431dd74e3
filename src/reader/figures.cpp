#include "reader/figures.hpp"

#include <cmath>
#include <limits>

namespace tp {
namespace {

// Estimates the value that has `rank` others before it in sorted order, and stays within that value's bin.
double value_at(const Stats& stats, uint64_t rank) {
  if (rank == 0) return stats.min;
  if (rank + 1 >= stats.count) return stats.max;
  const std::vector<uint64_t>& counts = stats.histogram.counts;
  size_t bin = 0;
  for (; bin < counts.size() && rank >= counts[bin]; ++bin) rank -= counts[bin];
  if (bin == counts.size()) return stats.max;
  return std::lerp(std::max(bin_edge(stats.histogram, bin), stats.min),
                   std::min(bin_edge(stats.histogram, bin + 1), stats.max),
                   (static_cast<double>(rank) + 0.5) / static_cast<double>(counts[bin]));
}

}  // namespace

uint64_t raw_bytes(const FieldResult& field, Dtype dtype) {
  uint64_t cells = 0;
  for (const StoredBlock& block : field.blocks) cells += block.box.cells();
  return cells * size_of(dtype);
}

uint64_t stored_bytes(const FieldResult& field) {
  uint64_t bytes = 0;
  for (const StoredBlock& block : field.blocks) {
    for (const StoredChunk& chunk : block.chunks) bytes += chunk.size;
  }
  return bytes;
}

double variance(const Stats& stats) {
  if (stats.count == 0) return std::numeric_limits<double>::quiet_NaN();
  return stats.squared_deviations / static_cast<double>(stats.count);
}

double bin_edge(const Histogram& histogram, size_t bin) {
  return std::ldexp(static_cast<double>(histogram.first_bin + static_cast<int64_t>(bin)), histogram.exponent);
}

double quantile(const Stats& stats, double probability) {
  if (stats.count == 0) return std::numeric_limits<double>::quiet_NaN();
  const double position = probability * static_cast<double>(stats.count - 1);
  const auto below = static_cast<uint64_t>(position);
  return std::lerp(value_at(stats, below), value_at(stats, below + 1), position - static_cast<double>(below));
}

double quantile_error(const Stats& stats) {
  if (stats.count == 0) return std::numeric_limits<double>::quiet_NaN();
  return std::min(std::ldexp(1.0, stats.histogram.exponent), stats.max - stats.min);
}

}  // namespace tp
