#include "common/codec/log_histogram.hpp"

#include <bit>
#include <cmath>
#include <limits>

namespace tp::codec {
namespace {

// With no digits an exponent has four bins, so coarsening always ends.
static_assert(4 * (kLogOctaves + 1) <= kMaxLogBins);

// Every magnitude is below 2 to this power.
int top_exponent(ValueRange range) {
  return std::ilogb(std::max({-range.min, range.max, std::numeric_limits<double>::denorm_min()})) + 1;
}

// The narrowest bin that a LogHistogram may have, and that holds this one's cells.
LogBin allowed_bin(int64_t exponent, int64_t number, uint64_t count, int digits, int top) {
  const int bits = std::bit_width(static_cast<uint64_t>(number < 0 ? ~number : number));
  const int64_t shift = std::max<int64_t>({bits - (digits + 1), top - kLogOctaves - exponent, 0});
  return {static_cast<int32_t>(std::min<int64_t>(exponent + shift, top)),
          static_cast<int32_t>(number >> std::min<int64_t>(shift, 63)), count};
}

std::pair<int32_t, int32_t> place_of(const LogBin& bin) { return {bin.exponent, bin.number}; }

void join_equal_bins(std::vector<LogBin>& bins) {
  size_t kept = 0;
  for (const LogBin& bin : bins) {
    if (kept > 0 && place_of(bins[kept - 1]) == place_of(bin)) {
      bins[kept - 1].count += bin.count;
    } else {
      bins[kept++] = bin;
    }
  }
  bins.resize(kept);
}

// Of the even bins from -reach to just below reach.
uint64_t cells_near_zero(const Histogram& histogram, int64_t reach) {
  uint64_t cells = 0;
  const int64_t end = std::min(reach - histogram.first_bin, std::ssize(histogram.counts));
  for (int64_t i = std::max<int64_t>(-reach - histogram.first_bin, 0); i < end; ++i)
    cells += histogram.counts[i];
  return cells;
}

void for_each_even_bin(const Stats& stats, const auto& visit) {
  const Histogram& even = stats.histogram;
  const int top = top_exponent({stats.min, stats.max});
  for (int64_t i = 0; i < std::ssize(even.counts); ++i) {
    if (even.counts[i] > 0)
      visit(allowed_bin(even.exponent, even.first_bin + i, even.counts[i], kLogDigits, top));
  }
}

}  // namespace

// The further pass is dear, so it is kept for chunks whose middle half the even bins cannot tell from zero:
// see journal/quantiles-of-skewed-fields.md.
bool is_skewed(const Stats& stats) {
  if (stats.count == 0 || stats.min == stats.max) return false;
  const bool has_both_signs = stats.min < 0 && stats.max > 0;
  return cells_near_zero(stats.histogram, has_both_signs ? 1 : 2) > stats.count / 2;
}

LogHistogram log_histogram_of(const Stats& stats) {
  if (!stats.log_histogram.empty()) return stats.log_histogram;
  if (stats.min == 0 && stats.max == 0) return {.zeros = stats.count};
  LogHistogram made;
  made.bins.reserve(stats.histogram.counts.size());
  for_each_even_bin(stats, [&](const LogBin& bin) { made.bins.push_back(bin); });
  join_equal_bins(made.bins);
  settle(made, {stats.min, stats.max});
  return made;
}

void settle(LogHistogram& histogram, ValueRange range) {
  const int top = top_exponent(range);
  for (std::vector<LogBin>& bins = histogram.bins;; --histogram.digits) {
    for (LogBin& bin : bins) bin = allowed_bin(bin.exponent, bin.number, bin.count, histogram.digits, top);
    if (!std::ranges::is_sorted(bins, {}, place_of)) std::ranges::sort(bins, {}, place_of);
    join_equal_bins(bins);
    if (bins.size() <= kMaxLogBins) return;
  }
}

LogHistogram merge_log_histograms(const Stats& a, const Stats& b) {
  const LogHistogram one = log_histogram_of(a);
  const LogHistogram other = log_histogram_of(b);
  LogHistogram both{std::min(one.digits, other.digits), one.zeros + other.zeros};
  both.bins.resize(one.bins.size() + other.bins.size());
  std::ranges::merge(one.bins, other.bins, both.bins.begin(), {}, place_of, place_of);
  settle(both, {std::min(a.min, b.min), std::max(a.max, b.max)});
  both.bins.shrink_to_fit();
  return both;
}

LogHistogram merge_log_histograms(std::span<const Stats* const> all, ValueRange range) {
  constexpr int kNumbers = 4 << kLogDigits;  // Of either sign.
  std::vector<uint64_t> counts((kLogOctaves + 1) * kNumbers);
  const int top = top_exponent(range);
  const auto add = [&](const LogBin& given) {
    const LogBin bin = allowed_bin(given.exponent, given.number, given.count, kLogDigits, top);
    counts[(bin.exponent - top + kLogOctaves) * kNumbers + bin.number + kNumbers / 2] += bin.count;
  };
  LogHistogram sum;
  for (const Stats* stats : all) {
    if (const LogHistogram& own = stats->log_histogram; !own.empty()) {
      sum.digits = std::min(sum.digits, own.digits);
      sum.zeros += own.zeros;
      std::ranges::for_each(own.bins, add);
    } else if (stats->min == 0 && stats->max == 0) {
      sum.zeros += stats->count;
    } else {
      for_each_even_bin(*stats, add);
    }
  }
  for (int at = 0; at < std::ssize(counts); ++at) {
    if (counts[at] > 0)
      sum.bins.push_back({at / kNumbers + top - kLogOctaves, at % kNumbers - kNumbers / 2, counts[at]});
  }
  settle(sum, range);
  return sum;
}

bool has_plausible_log_histogram(const Stats& stats) {
  const LogHistogram& histogram = stats.log_histogram;
  if (histogram.empty()) return true;
  if (histogram.zeros > stats.count) return false;
  if (histogram.digits > kLogDigits || histogram.bins.size() > kMaxLogBins) return false;
  const int top = top_exponent({stats.min, stats.max});
  uint64_t left = stats.count - histogram.zeros;
  for (const LogBin& bin : histogram.bins) {
    const LogBin allowed = allowed_bin(bin.exponent, bin.number, bin.count, histogram.digits, top);
    if (place_of(allowed) != place_of(bin) || bin.count == 0 || bin.count > left) return false;
    left -= bin.count;
  }
  return left == 0 && std::ranges::is_sorted(histogram.bins, {}, place_of);
}

}  // namespace tp::codec
