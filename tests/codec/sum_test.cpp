#include <gtest/gtest.h>

#include <random>

#include "common/codec/codec.hpp"
#include "common/codec/log_histogram.hpp"

namespace tp {
namespace {

// Even, skewed, constant, zero or invalid cells, of either sign and of any size.
Stats stats_of_some_kind(std::mt19937_64& random, Dtype dtype, int octaves) {
  std::normal_distribution<double> normal;
  const double scale = std::ldexp(random() % 2 == 0 ? 1 : -1, static_cast<int>(random() % octaves));
  const size_t kind = random() % 5;
  std::vector<double> values(256);
  for (double& value : values) {
    const double x = normal(random);
    value = scale * std::array{x, std::exp(9 * x), 3.0, 0.0, std::nan("")}.at(kind);
  }
  return encode_chunk({dtype}, {1, 1, values.size() / components_of(dtype)}, std::as_bytes(std::span(values)))
      .stats;
}

// Merging may drop a digit for bins that a later, far larger term then joins anyway.
void coarsen_like(const Stats& merged, Stats& sum) {
  ASSERT_GE(sum.log_histogram.digits, merged.log_histogram.digits);
  sum.log_histogram.digits = merged.log_histogram.digits;
  codec::settle(sum.log_histogram, {sum.min, sum.max});
  for (size_t part = 0; part < sum.parts.size(); ++part) coarsen_like(merged.parts.at(part), sum.parts[part]);
}

TEST(SumOfStats, EqualsMergingOneByOne) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 300; ++round) {
    std::vector<Stats> terms(random() % 40);
    Stats merged;
    for (Stats& term : terms) {
      term = stats_of_some_kind(random, with_components(Dtype::kFloat64, 1 + round % 2), 1 + round);
      merged.merge(term);
    }
    Stats sum = sum_of(terms);
    coarsen_like(merged, sum);
    ASSERT_TRUE(serialize(sum) == serialize(merged)) << round;
  }
}

}  // namespace
}  // namespace tp
