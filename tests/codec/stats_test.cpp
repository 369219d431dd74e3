#include <gtest/gtest.h>

#include "codec/samples.hpp"

namespace tp::test {
namespace {

// The plainest way to the same figures, given the histogram's bins.
template <class T>
Stats model_of(const Sample<T>& sample, Histogram bins) {
  Stats model{.min = INFINITY, .max = -INFINITY, .histogram = std::move(bins)};
  std::ranges::fill(model.histogram.counts, 0);
  std::vector<long double> valid;
  for (const T value : sample.values) {
    if (sample.valid(value)) {
      valid.push_back(value);
    } else {
      ++(std::isnan(value) ? model.nan_count : std::isinf(value) ? model.inf_count : model.fill_count);
    }
  }
  model.count = valid.size();
  long double offset = 0;
  for (const long double value : valid) {
    model.min = std::min<double>(model.min, value);
    model.max = std::max<double>(model.max, value);
    offset += (value - valid[0]) / valid.size();
    const auto bin = static_cast<int64_t>(std::floor(std::ldexp(value, -model.histogram.exponent)));
    ++model.histogram.counts.at(bin - model.histogram.first_bin);
  }
  long double squares = 0;
  for (const long double value : valid) squares += (value - valid[0] - offset) * (value - valid[0] - offset);
  model.mean = valid.empty() ? 0 : static_cast<double>(valid[0] + offset);
  model.squared_deviations = static_cast<double>(squares);
  return model;
}

void expect_same(const Stats& got, const Stats& want, double variance_tolerance) {
  const auto counts = [](const Stats& s) {
    return std::tie(s.count, s.nan_count, s.inf_count, s.fill_count, s.histogram.exponent,
                    s.histogram.first_bin, s.histogram.counts);
  };
  EXPECT_EQ(counts(got), counts(want));
  if (want.count == 0) return;
  EXPECT_EQ(got.min, want.min);
  EXPECT_EQ(got.max, want.max);
  EXPECT_NEAR(got.mean, want.mean, 1e-13 * std::max(-want.min, want.max) + 1e-322);
  if (std::isinf(want.squared_deviations)) {
    EXPECT_EQ(got.squared_deviations, want.squared_deviations);
  } else {
    EXPECT_NEAR(got.squared_deviations, want.squared_deviations,
                variance_tolerance * want.squared_deviations + 1e-320);
  }
}

template <class T>
class Statistics : public testing::Test {};
using FloatTypes = testing::Types<float, double>;
TYPED_TEST_SUITE(Statistics, FloatTypes);

TYPED_TEST(Statistics, MatchASimpleModel) {
  for (uint64_t seed = 0; seed < 2000 && !this->HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const auto sample = SampleMaker<TypeParam>(seed).make();
    const Stats stats = sample.encode().stats;
    expect_same(stats, model_of(sample, stats.histogram), 1e-9);
    EXPECT_TRUE(stats.plausible(sample.values.size()));
    const auto range = value_range(sample.settings.dtype, sample.bytes(), sample.settings.fill_value);
    EXPECT_EQ(range.has_value(), stats.count > 0);
    EXPECT_TRUE(!range || (range->min == stats.min && range->max == stats.max));
  }
}

TYPED_TEST(Statistics, AreTheSameForAnyCutAndMergeOrder) {
  for (uint64_t seed = 0; seed < 2000 && !this->HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const auto sample = SampleMaker<TypeParam>(seed).make();
    std::mt19937_64 random(seed);
    std::vector<Stats> parts;
    for (std::span rest(sample.values); !rest.empty();) {
      const auto part = rest.first(1 + random() % rest.size());
      parts.push_back(encode_chunk(sample.settings, {1, 1, part.size()}, std::as_bytes(part)).stats);
      rest = rest.subspan(part.size());
    }
    std::ranges::shuffle(parts, random);
    Stats merged;
    for (const Stats& part : parts) merged.merge(part);
    // The parts' means are rounded to double, which limits the variance of a field with a large offset.
    expect_same(merged, sample.encode().stats, 1e-5);
    EXPECT_TRUE(merged.plausible(sample.values.size()));
  }
}

TEST(Statistics, UseMostOfTheBins) {
  const Stats stats = smooth_sample<float>({4, 64, 64}, 0).encode().stats;
  EXPECT_GT(stats.histogram.counts.size(), kMaxHistogramBins / 2);
  EXPECT_LE(stats.histogram.counts.size(), kMaxHistogramBins);
}

TEST(Statistics, ForgedOnesAreNotPlausible) {
  const Stats good = smooth_sample<float>({1, 10, 100}, 0).encode().stats;
  EXPECT_TRUE(good.plausible(1000));
  EXPECT_FALSE(good.plausible(1001));
  const std::vector<void (*)(Stats&)> forgeries = {
      [](Stats& s) { s.min = NAN; },
      [](Stats& s) { s.max = INFINITY; },
      [](Stats& s) { s.max = 1e9; },
      [](Stats& s) { s.mean = 5; },
      [](Stats& s) { s.squared_deviations = -1; },
      [](Stats& s) { s.nan_count = s.inf_count = uint64_t{1} << 63; },
      [](Stats& s) { s.histogram.exponent = INT32_MIN; },
      [](Stats& s) { s.histogram.first_bin = INT64_MAX; },
      [](Stats& s) { s.histogram.counts.push_back(0); },
      [](Stats& s) { ++s.histogram.counts[0]; },
  };
  for (size_t i = 0; i < forgeries.size(); ++i) {
    Stats forged = good;
    forgeries[i](forged);
    EXPECT_FALSE(forged.plausible(1000)) << "forgery " << i;
  }
}

}  // namespace
}  // namespace tp::test
