#include "results/reader/quantiles.hpp"

#include <gtest/gtest.h>

#include "codec/samples.hpp"

namespace tp::test {
namespace {

template <class T>
class Quantiles : public ::testing::Test {};
using QuantileTypes = ::testing::Types<float, double>;
TYPED_TEST_SUITE(Quantiles, QuantileTypes);

// Of the sample's cells, cut up at random.
template <class T>
std::vector<Stats> stats_of_parts(const Sample<T>& sample, std::mt19937_64& random) {
  std::vector<Stats> parts;
  for (std::span rest(sample.values); !rest.empty();) {
    const auto part = rest.first(1 + random() % rest.size());
    parts.push_back(encode_chunk(sample.settings, {1, 1, part.size()}, std::as_bytes(part)).stats);
    rest = rest.subspan(part.size());
  }
  return parts;
}

Stats merged(const std::vector<Stats>& parts) {
  Stats all;
  for (const Stats& part : parts) all.merge(part);
  return all;
}

template <class T>
void expect_within_errors(const Sample<T>& sample, const Stats& stats) {
  std::vector<T> valid;
  std::ranges::copy_if(sample.values, std::back_inserter(valid),
                       [&](T value) { return sample.valid(value); });
  std::ranges::sort(valid);
  ASSERT_TRUE(stats.plausible(sample.values.size()));
  for (size_t tenths = 0; tenths <= 10 && !valid.empty(); ++tenths) {
    const double probability = static_cast<double>(tenths) / 10;
    const double position = probability * static_cast<double>(valid.size() - 1);
    const auto rank = static_cast<size_t>(position);
    const double low = valid[rank];
    const double high = valid[std::min(rank + 1, valid.size() - 1)];
    const Estimate estimate = quantile(stats, probability);
    const double rounding = 1e-15 * std::max({-low, high, estimate.error}) + 1e-322;
    EXPECT_NEAR(estimate.value, std::lerp(low, high, position - static_cast<double>(rank)),
                estimate.error + rounding)
        << probability;
    EXPECT_LE(estimate.error, quantile_error(stats));
  }
}

TYPED_TEST(Quantiles, KeepTheirErrorsInAnyOrderOfMerging) {
  for (uint64_t seed = 0; seed < 600 && !this->HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    auto sample = SampleMaker<TypeParam>(seed).make();
    std::mt19937_64 random(seed);
    std::lognormal_distribution<double> skew(0, std::array{0.01, 2.0, 40.0}[seed / 2 % 3]);
    for (TypeParam& value : sample.values) value *= seed % 2 == 0 ? 1 : skew(random);
    std::vector<Stats> parts = stats_of_parts(sample, random);
    const Stats stats = merged(parts);
    expect_within_errors(sample, stats);
    std::ranges::shuffle(parts, random);
    EXPECT_EQ(serialize(merged(parts).log_histogram), serialize(stats.log_histogram));
    for (size_t part = 0; part < parts.size(); part += 2) parts[part].log_histogram = {};  // As released.
    expect_within_errors(sample, merged(parts));
  }
}

TEST(LogHistograms, ForgedOnesAreNotPlausible) {
  Sample<float> sample = smooth_sample<float>({1, 10, 100}, 0);
  for (float& value : sample.values) value = std::exp(10 * value);
  const Stats good = sample.encode().stats;
  ASSERT_TRUE(good.plausible(1000) && !good.log_histogram.empty());
  const std::vector<void (*)(LogHistogram&)> forgeries = {
      [](LogHistogram& h) { ++h.zeros; },
      [](LogHistogram& h) { h.digits = 200; },
      [](LogHistogram& h) { h.digits = 0; },
      [](LogHistogram& h) { h.bins.pop_back(); },
      [](LogHistogram& h) { h.bins.front().exponent = INT32_MIN; },
      [](LogHistogram& h) { h.bins.back().exponent = INT32_MAX; },
      [](LogHistogram& h) { h.bins.back().number = INT32_MAX; },
      [](LogHistogram& h) { std::swap(h.bins.front(), h.bins.back()); },
  };
  for (size_t i = 0; i < forgeries.size(); ++i) {
    Stats forged = good;
    forgeries[i](forged.log_histogram);
    EXPECT_FALSE(forged.plausible(1000)) << "forgery " << i;
  }
}

}  // namespace
}  // namespace tp::test
