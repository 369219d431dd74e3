#include "common/codec/stats.hpp"

#include "common/codec/bins.hpp"
#include "common/codec/floats.hpp"
#include "common/codec/log_histogram.hpp"
#include "common/codec/measure.hpp"

namespace tp {
namespace {

void add_counts(const Histogram& fine, Histogram& coarse) {
  const int shift = std::min(coarse.exponent - fine.exponent, 63);
  for (size_t i = 0; i < fine.counts.size(); ++i) {
    const int64_t bin = (fine.first_bin + static_cast<int64_t>(i)) >> shift;
    coarse.counts.at(bin - coarse.first_bin) += fine.counts[i];
  }
}

// Both have valid cells. It leaves the log histogram as it is.
void merge_valid(Stats& into, const Stats& other) {
  into.min = std::min(into.min, other.min);
  into.max = std::max(into.max, other.max);

  // Chan's update, in a type whose range holds the difference of any two doubles.
  const long double share = static_cast<long double>(other.count) / (into.count + other.count);
  const long double gap = static_cast<long double>(other.mean) - into.mean;
  into.squared_deviations += other.squared_deviations + static_cast<double>(gap * gap * share * into.count);
  into.mean = std::clamp(static_cast<double>(into.mean + gap * share), into.min, into.max);
  into.count += other.count;

  Histogram both = codec::histogram_over({into.min, into.max},
                                         std::max(into.histogram.exponent, other.histogram.exponent));
  add_counts(into.histogram, both);
  add_counts(other.histogram, both);
  into.histogram = std::move(both);
}

bool add_up_to(std::span<const uint64_t> parts, uint64_t total) {
  for (const uint64_t part : parts) {
    if (part > total) return false;
    total -= part;
  }
  return total == 0;
}

bool spans(const Histogram& histogram, ValueRange range) {
  using Limits = std::numeric_limits<double>;
  const int exponent = histogram.exponent;
  if (exponent < Limits::min_exponent - Limits::digits || exponent > Limits::max_exponent) return false;
  if (histogram.counts.size() > kMaxHistogramBins) return false;
  // Also false if either end is not finite.
  if (!(std::ldexp(std::max(-range.min, range.max), -exponent) < 0x1p60)) return false;
  return histogram.first_bin == codec::bin_of(range.min, exponent) &&
         histogram.first_bin + std::ssize(histogram.counts) - 1 == codec::bin_of(range.max, exponent);
}

template <class T>
std::optional<ValueRange> range_as(ByteSpan values, std::optional<double> fill_value) {
  const codec::Survey<T> found = codec::survey(values, codec::fill_as<T>(fill_value));
  if (found.valid == 0) return std::nullopt;
  return ValueRange{found.min, found.max};
}

// These leave the parts aside.
void merge_all_but_log_bins(Stats& into, const Stats& other) {
  into.nan_count += other.nan_count;
  into.inf_count += other.inf_count;
  into.fill_count += other.fill_count;
  if (other.count == 0) return;
  if (into.count > 0) return merge_valid(into, other);
  into.count = other.count;
  into.min = other.min;
  into.max = other.max;
  into.mean = other.mean;
  into.squared_deviations = other.squared_deviations;
  into.histogram = other.histogram;
  into.log_histogram = other.log_histogram;
}

void merge_figures(Stats& into, const Stats& other) {
  if (into.count > 0 && other.count > 0) into.log_histogram = codec::merge_log_histograms(into, other);
  merge_all_but_log_bins(into, other);
}

Stats sum_figures(std::vector<const Stats*> terms) {
  Stats sum;
  for (const Stats* term : terms) merge_all_but_log_bins(sum, *term);
  std::erase_if(terms, [](const Stats* term) { return term->count == 0; });
  if (terms.size() > 1) sum.log_histogram = codec::merge_log_histograms(terms, {sum.min, sum.max});
  return sum;
}

bool plausible_figures(const Stats& stats, uint64_t values) {
  if (!add_up_to(std::array{stats.count, stats.nan_count, stats.inf_count, stats.fill_count}, values)) {
    return false;
  }
  if (stats.count == 0) return stats.histogram.counts.empty() && stats.log_histogram.empty();
  return stats.min <= stats.mean && stats.mean <= stats.max && stats.squared_deviations >= 0 &&
         spans(stats.histogram, {stats.min, stats.max}) && add_up_to(stats.histogram.counts, stats.count) &&
         codec::has_plausible_log_histogram(stats);
}

}  // namespace

void Stats::merge(const Stats& other) {
  const codec::DefaultFloatMode float_mode;
  merge_figures(*this, other);
  if (parts.size() < other.parts.size()) parts.resize(other.parts.size());
  for (size_t part = 0; part < other.parts.size(); ++part) merge_figures(parts[part], other.parts[part]);
}

Stats sum_of(std::span<const Stats> terms) {
  const codec::DefaultFloatMode float_mode;
  std::vector<const Stats*> wholes;
  std::vector<std::vector<const Stats*>> parts;
  for (const Stats& term : terms) {
    wholes.push_back(&term);
    parts.resize(std::max(parts.size(), term.parts.size()));
    for (size_t part = 0; part < term.parts.size(); ++part) parts[part].push_back(&term.parts[part]);
  }
  Stats sum = sum_figures(std::move(wholes));
  for (std::vector<const Stats*>& part : parts) sum.parts.push_back(sum_figures(std::move(part)));
  return sum;
}

bool Stats::plausible(uint64_t cells) const {
  const codec::DefaultFloatMode float_mode;
  if (!parts.empty() && (components() < 2 || components() > kMaxComponents)) return false;
  return plausible_figures(*this, cells * components()) && std::ranges::all_of(parts, [&](const Stats& part) {
           return part.parts.empty() && plausible_figures(part, cells);
         });
}

std::optional<ValueRange> value_range(Dtype dtype, ByteSpan values, std::optional<double> fill_value) {
  invariant(!is_integer(dtype), "only a lossy bound needs a range");
  const codec::DefaultFloatMode float_mode;
  return scalar_of(dtype) == Dtype::kFloat32 ? range_as<float>(values, fill_value)
                                             : range_as<double>(values, fill_value);
}

}  // namespace tp
