#include "operator/verify/cells.hpp"

#include <cstring>

#include "operator/verify/exact.hpp"
#include "operator/verify/plain_cells.hpp"

namespace tp::verify {
namespace {

// Of the values' range. Sums in another order, or partly in single precision, differ by far less.
constexpr double kMeanTolerance = 1e-6;
constexpr double kVarianceTolerance = 1e-5;  // Of the variance.

// floor(value / bin_width) - first_bin, or bin_count if no bin holds the value.
uint64_t bin_of(const Yardstick& yardstick, double value) {
  const double scaled = value * yardstick.per_bin_width[0] * yardstick.per_bin_width[1];
  if (!(std::abs(scaled) < 0x1p63)) return yardstick.bin_count;
  const auto truncated = static_cast<int64_t>(scaled);
  const int64_t bin = truncated - (static_cast<double>(truncated) * yardstick.bin_width > value ? 1 : 0);
  return std::min(static_cast<uint64_t>(bin) - static_cast<uint64_t>(yardstick.first_bin),
                  yardstick.bin_count);
}

template <class T>
void tally_each(const Yardstick& yardstick, ByteSpan original, const std::byte* decoded, CellTally& tally) {
  for (size_t at = 0; at < original.size(); at += sizeof(T)) {
    const double value = *reinterpret_cast<const T*>(&original[at]);
    if (!std::isfinite(value) || value == yardstick.fill) {
      ++(std::isfinite(value) ? tally.fill_count : std::isnan(value) ? tally.nan_count : tally.inf_count);
      if (std::memcmp(&original[at], decoded + at, sizeof(T)) != 0) ++tally.wrong;
      continue;
    }
    const double stored = *reinterpret_cast<const T*>(decoded + at);
    if (!within(stored, value, yardstick.error, yardstick.pointwise ? std::abs(value) : 1)) ++tally.wrong;
    tally.worst_error = std::max(tally.worst_error, std::abs(stored - value));
    ++tally.count;
    tally.min = std::min(tally.min, value);
    tally.max = std::max(tally.max, value);
    const double offset = value - yardstick.mean;
    tally.offsets += offset;
    tally.squared_offsets += offset * offset;
    ++tally.bins[bin_of(yardstick, value)];
  }
}

}  // namespace

void CellTally::merge(const CellTally& other) {
  wrong += other.wrong;
  worst_error = std::max(worst_error, other.worst_error);
  count += other.count;
  nan_count += other.nan_count;
  inf_count += other.inf_count;
  fill_count += other.fill_count;
  min = std::min(min, other.min);
  max = std::max(max, other.max);
  offsets += other.offsets;
  squared_offsets += other.squared_offsets;
  bins.resize(std::max(bins.size(), other.bins.size()));
  for (size_t i = 0; i < other.bins.size(); ++i) bins[i] += other.bins[i];
}

CellTally compare_cells(const FieldSpec& field, const FieldResult& published, ByteSpan original,
                        ByteSpan decoded) {
  invariant(original.size() == decoded.size(), "compared arrays have one size");
  const Yardstick yardstick(field, published);
  const auto tally_slowly = field.dtype == Dtype::kFloat32 ? tally_each<float> : tally_each<double>;
  const size_t run_bytes = kPlainRunCells * size_of(field.dtype);
  CellTally tally{.bins = std::vector<uint64_t>(yardstick.bin_count + 1)};
  for (size_t at = 0; at < original.size(); at += run_bytes) {
    const ByteSpan run = original.subspan(at, std::min(run_bytes, original.size() - at));
    if (run.size() == run_bytes && tally_plain_run(yardstick, run.data(), &decoded[at], tally)) continue;
    tally_slowly(yardstick, run, &decoded[at], tally);
  }
  if (field.bound == BoundKind::kLossless && tally.wrong == 0 &&
      Buffer::borrow(original).text() != Buffer::borrow(decoded).text()) {
    tally.wrong = 1;  // A zero changed its sign.
  }
  return tally;
}

std::vector<std::string> check_field(const FieldSpec& field, const FieldResult& published,
                                     const CellTally& tally) {
  const Stats& stats = published.stats;
  std::vector<std::string> faults;
  const auto expect = [&]<class T>(const char* name, T stated, T actual, T tolerance = 0) {
    if (stated == actual || (std::max(stated, actual) - std::min(stated, actual) <= tolerance)) return;
    faults.push_back(fmt::format("its {} is {}, but that of the raw values is {}", name, stated, actual));
  };
  expect("count", stats.count, tally.count);
  expect("NaN count", stats.nan_count, tally.nan_count);
  expect("Inf count", stats.inf_count, tally.inf_count);
  expect("fill count", stats.fill_count, tally.fill_count);
  if (tally.count == 0) return faults;

  const auto count = static_cast<double>(tally.count);
  const double shift = tally.offsets / count;
  const double variance = tally.squared_offsets / count - shift * shift;
  const double rounding = 1e-13 * std::max(std::abs(tally.min), std::abs(tally.max));
  expect("minimum", stats.min, tally.min);
  expect("maximum", stats.max, tally.max);
  expect("mean", stats.mean, stats.mean + shift, kMeanTolerance * (tally.max - tally.min) + rounding);
  expect("variance", stats.squared_deviations / count, variance,
         kVarianceTolerance * variance + rounding * (rounding + tally.max - tally.min));
  if (tally.bins.back() != 0 ||
      !std::ranges::equal(stats.histogram.counts, std::span(tally.bins).first(tally.bins.size() - 1))) {
    faults.emplace_back("its histogram is not that of the raw values");
  }
  if (field.bound == BoundKind::kRangeRelative &&
      !within_share_of_range(published.error, field.error, tally.min, tally.max)) {
    faults.push_back(fmt::format("it allows an error of {}, over {} of its range of {}", published.error,
                                 field.error, tally.max - tally.min));
  }
  return faults;
}

}  // namespace tp::verify
