// Statistics of raw values that merge across blocks. NaN, Inf and the fill value are counted apart;
// the other cells are "valid".
#pragma once

#include <optional>
#include <vector>

#include "common/base/box.hpp"

namespace tp {

constexpr size_t kMaxHistogramBins = 64;

// Bin i counts the values v with floor(v / 2^exponent) == first_bin + i. Bins are powers of two wide and
// aligned at zero, so two histograms merge exactly, by widening the finer one. The first bin holds the
// minimum and the last the maximum. The result is the same however the cells were cut up and merged.
struct Histogram {
  int32_t exponent = 0;
  int64_t first_bin = 0;
  std::vector<uint64_t> counts;
  MSGPACK_DEFINE(exponent, first_bin, counts)
};

constexpr int kLogDigits = 3;
constexpr size_t kMaxLogBins = 512;

// So many cells lie from number * 2^exponent to (number + 1) * 2^exponent, both included.
struct LogBin {
  int32_t exponent = 0;
  int32_t number = 0;
  uint64_t count = 0;
  MSGPACK_DEFINE(exponent, number, count)
};

// The same cells in bins that narrow towards zero, for the quantiles of skewed fields. A skewed chunk's cells
// are counted in bins an eighth of an octave wide. Other chunks give their even bins, so bins may overlap.
struct LogHistogram {
  uint8_t digits =
      kLogDigits;      // A bin's number has one bit more at most. Fewer if there would be too many bins.
  uint64_t zeros = 0;  // Cells that are known to be zero, and are in no bin.
  std::vector<LogBin> bins;  // By exponent, then by number. None is empty.
  MSGPACK_DEFINE(digits, zeros, bins)

  [[nodiscard]] bool empty() const { return zeros == 0 && bins.empty(); }
};

struct Stats {
  uint64_t count = 0;  // Valid cells. With none, the figures below mean nothing.
  double min = 0;
  double max = 0;
  double mean = 0;
  double squared_deviations = 0;  // Sum over valid cells of (v - mean)^2. Inf if that overflows.
  uint64_t nan_count = 0;
  uint64_t inf_count = 0;
  uint64_t fill_count = 0;  // A fill value that is NaN or Inf is counted as that.
  Histogram histogram;
  // Only for cells with components: the statistics of each, and last those of the magnitude. The figures
  // above are then of all the components' values together.
  std::vector<Stats> parts;
  // Empty if the even bins tell as much: for one chunk that is not skewed, or from an earlier release.
  LogHistogram log_histogram;

  [[nodiscard]] size_t components() const { return parts.empty() ? 1 : parts.size() - 1; }
  // Of what find_levels() makes of the cells.
  [[nodiscard]] const Stats& levels() const { return parts.empty() ? *this : parts.back(); }

  void merge(const Stats& other);
  // False if statistics that came from a peer could not be those of `cells` cells, or are unsafe to merge.
  [[nodiscard]] bool plausible(uint64_t cells) const;
  MSGPACK_DEFINE(count, min, max, mean, squared_deviations, nan_count, inf_count, fill_count, histogram,
                 parts, log_histogram)
};

// What merging them one by one gives, in far less time if they are many. Its log bins may be finer.
Stats sum_of(std::span<const Stats> terms);

struct ValueRange {
  double min = 0;
  double max = 0;
};

// The range of the valid values, if there are any, over all components. The type is not an integer one.
std::optional<ValueRange> value_range(Dtype dtype, ByteSpan values, std::optional<double> fill_value);

}  // namespace tp
