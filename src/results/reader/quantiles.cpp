#include "results/reader/quantiles.hpp"

#include <cmath>
#include <limits>
#include <numeric>

#include "results/reader/figures.hpp"

namespace tp {
namespace {

constexpr double kNoEstimate = std::numeric_limits<double>::quiet_NaN();
constexpr int kBisections = 16;

// A value is certain to lie from `low` to `high`, and likely near `guess`.
struct Bracket {
  double low = 0;
  double guess = 0;
  double high = 0;
};

// These cells lie somewhere from `low` to `high`.
struct CellsBetween {
  double low = 0;
  double high = 0;
  uint64_t count = 0;
};

// Here and below, of the value that has `rank` others before it in sorted order.
Bracket even_bin_of(const Stats& stats, uint64_t rank) {
  const std::vector<uint64_t>& counts = stats.histogram.counts;
  size_t bin = 0;
  for (; bin + 1 < counts.size() && rank >= counts[bin]; ++bin) rank -= counts[bin];
  const double low = std::min(std::max(bin_edge(stats.histogram, bin), stats.min), stats.max);
  const double high = std::max(std::min(bin_edge(stats.histogram, bin + 1), stats.max), low);
  return {low, std::lerp(low, high, (static_cast<double>(rank) + 0.5) / static_cast<double>(counts[bin])),
          high};
}

std::vector<CellsBetween> log_bins_of(const Stats& stats) {
  const auto edge = [&](int number, int exponent) {
    return std::clamp(std::ldexp(number, exponent), stats.min, stats.max);
  };
  std::vector<CellsBetween> bins{{0, 0, stats.log_histogram.zeros}};
  for (const LogBin& bin : stats.log_histogram.bins)
    bins.push_back({edge(bin.number, bin.exponent), edge(bin.number + 1, bin.exponent), bin.count});
  return bins;
}

// What it would be if every cell lay on this edge of its bin.
double on_edges(std::vector<CellsBetween>& bins, double CellsBetween::*edge, uint64_t rank) {
  std::ranges::sort(bins, {}, edge);
  size_t bin = 0;
  for (; bin + 1 < bins.size() && rank >= bins[bin].count; ++bin) rank -= bins[bin].count;
  return bins[bin].*edge;
}

// How many cells are at most `value`, if each bin's are spread evenly.
double cells_up_to(std::span<const CellsBetween> bins, double value) {
  double cells = 0;
  for (const auto& [low, high, count] : bins) {
    if (value >= low)
      cells += static_cast<double>(count) * (value >= high ? 1 : (value - low) / (high - low));
  }
  return cells;
}

Bracket bracket_of(const Stats& stats, uint64_t rank) {
  if (rank == 0) return {stats.min, stats.min, stats.min};
  if (rank + 1 >= stats.count) return {stats.max, stats.max, stats.max};
  const Bracket even = even_bin_of(stats, rank);
  const bool is_narrow = std::ldexp(even.high - even.low, kLogDigits + 1) < std::abs(even.guess);
  if (is_narrow || stats.log_histogram.empty()) return even;

  std::vector<CellsBetween> bins = log_bins_of(stats);
  const double low = std::clamp(on_edges(bins, &CellsBetween::low, rank), even.low, even.high);
  const double high = std::clamp(on_edges(bins, &CellsBetween::high, rank), low, even.high);
  const double wanted = static_cast<double>(rank) + 0.5;
  double below = low;
  double above = cells_up_to(bins, low) >= wanted ? low : high;
  for (int round = 0; round < kBisections && below < above; ++round) {
    const double middle = std::midpoint(below, above);
    (cells_up_to(bins, middle) >= wanted ? above : below) = middle;
  }
  return {low, above, high};
}

}  // namespace

Estimate quantile(const Stats& stats, double probability) {
  if (stats.count == 0) return {kNoEstimate, kNoEstimate};
  const double position = probability * static_cast<double>(stats.count - 1);
  const auto rank = static_cast<uint64_t>(position);
  const Bracket one = bracket_of(stats, rank);
  const Bracket next = bracket_of(stats, rank + 1);
  const auto between = [&](double a, double b) {
    return std::lerp(a, b, position - static_cast<double>(rank));
  };
  const auto error_of = [](const Bracket& of) { return std::max(of.guess - of.low, of.high - of.guess); };
  return {between(one.guess, next.guess), between(error_of(one), error_of(next))};
}

double quantile_error(const Stats& stats) {
  if (stats.count == 0) return kNoEstimate;
  return std::min(std::ldexp(1.0, stats.histogram.exponent), stats.max - stats.min);
}

}  // namespace tp
