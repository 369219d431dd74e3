#include "common/analysis/features/features.hpp"

#include <gmock/gmock.h>

#include "analysis/stored_field.hpp"
#include "common/analysis/features/census.hpp"

namespace tp::test {
namespace {

using nlohmann::json;

struct Blob {
  uint64_t cells = 0;
  Extent start{UINT64_MAX, UINT64_MAX, UINT64_MAX};
  Extent stop{};
  Extent index_sums{};
  double sum = 0;
};

// The model: a flood fill of the whole array, one cell at a time. In the order of the result's list.
std::vector<Blob> flood_fill(const Extent& shape, std::vector<double> values, double threshold) {
  std::vector<Blob> blobs;
  std::vector<Extent> frontier;
  const auto enter = [&](const Extent& cell, Blob& blob) {
    if (intersect({cell, {1, 1, 1}}, {{}, shape}).cells() == 0) return;
    double& value = values[index_of(shape, cell)];
    if (!is_valid(value) || value <= threshold) return;
    ++blob.cells;
    blob.sum += std::exchange(value, NAN);
    for (size_t axis = 0; axis < 3; ++axis) {
      blob.start[axis] = std::min(blob.start[axis], cell[axis]);
      blob.stop[axis] = std::max(blob.stop[axis], cell[axis] + 1);
      blob.index_sums[axis] += cell[axis];
    }
    frontier.push_back(cell);
  };
  for_each_cell({{}, shape}, [&](const Extent& seed) {
    Blob blob;
    for (enter(seed, blob); !frontier.empty();) {
      const Extent cell = frontier.back();
      frontier.pop_back();
      for (size_t side = 0; side < 6; ++side) {
        Extent next = cell;
        next[side / 2] += side % 2 == 0 ? 1 : -1;
        enter(next, blob);
      }
    }
    if (blob.cells > 0) blobs.push_back(blob);
  });
  std::ranges::sort(blobs, {},
                    [](const Blob& b) { return std::tuple(~b.cells, b.start, b.stop, b.index_sums); });
  return blobs;
}

void expect_blobs(const json& features, const std::vector<Blob>& blobs, size_t dimensions) {
  ASSERT_EQ(features["status"], "ok") << features;
  ASSERT_EQ(features["count"], blobs.size());
  EXPECT_EQ(features["cells"], std::transform_reduce(blobs.begin(), blobs.end(), uint64_t{0}, std::plus(),
                                                     std::mem_fn(&Blob::cells)));
  ASSERT_EQ(features["regions"].size(), std::min(blobs.size(), analysis::kMaxListedRegions));
  for (size_t i = 0; i < features["regions"].size(); ++i) {
    const json& region = features["regions"][i];
    ASSERT_EQ(region["cells"], blobs[i].cells);
    EXPECT_NEAR(region["mass"], blobs[i].sum, 1e-9 * blobs[i].sum);
    for (size_t shown = 0, axis = 3 - dimensions; axis < 3; ++shown, ++axis) {
      EXPECT_EQ(region["bounding_box"]["start"][shown], blobs[i].start[axis]);
      EXPECT_EQ(region["bounding_box"]["stop"][shown], blobs[i].stop[axis]);
      EXPECT_EQ(region["centroid"][shown], 1.0 * blobs[i].index_sums[axis] / blobs[i].cells);
    }
  }
}

void check_against_model(FieldSpec field, size_t block_count, uint64_t seed) {
  SCOPED_TRACE(seed);
  std::mt19937_64 random(seed);
  field.fill_value = kFill;
  field.features_above = (8 + random() % 8) / 16.0;  // On both sides of where one region spans the field.
  field.holes = seed % 3 == 0;
  std::vector<double> values = speckled(field.shape, random);
  std::vector<Box> boxes = uneven_boxes(field.shape, block_count, random);
  for (size_t holes = field.holes ? block_count / 4 : 0; holes > 0; --holes) {
    for_each_cell(boxes.back(), [&](const Extent& cell) { values[index_of(field.shape, cell)] = NAN; });
    boxes.pop_back();
  }
  const StoredField stored(field, values, boxes);
  const std::string in_one_share = stored.merge(stored.map(1)).json;
  expect_blobs(json::parse(in_one_share)["features"], flood_fill(field.shape, values, *field.features_above),
               field.dimensions);
  EXPECT_EQ(stored.merge(stored.map(2 + random() % 12, seed)).json, in_one_share);
}

TEST(Features, EqualAFloodFillForAnyTilingAndSharing) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    std::mt19937_64 random(seed);
    const uint8_t dimensions = std::min<uint64_t>(1 + random() % 6, 3);
    const Extent shape{dimensions < 3 ? 1 : 1 + random() % 30, dimensions < 2 ? 1 : 1 + random() % 40,
                       1 + random() % 150};
    check_against_model(field_of(shape, static_cast<Dtype>(seed % 2), dimensions), 1 + random() % 60, seed);
  }
}

TEST(Features, CrossChunksOfPlanesRowsAndCells) {
  check_against_model(field_of({70, 110, 130}, Dtype::kFloat64), 3, 1);
  check_against_model(field_of({3, 700, 500}, Dtype::kFloat64), 2, 2);
  check_against_model(field_of({2, 2, 300'000}), 1, 4);
  check_against_model(field_of({1, 1, 900'000}, Dtype::kFloat32, 1), 2, 5);
  check_against_model(field_of({700, 800, 1}), 2, 7);
}

// Seconds of CPU for a field of one-cell blocks, all above the threshold.
double time_to_stitch(const Extent& shape) {
  FieldSpec field = field_of(shape);
  field.features_above = 0;
  std::vector<Box> boxes;
  for_each_cell({{}, shape}, [&](const Extent& cell) { boxes.push_back({cell, {1, 1, 1}}); });
  const StoredField stored(field, std::vector<double>(boxes.size(), 1), boxes);
  const std::clock_t began = std::clock();
  EXPECT_EQ(stored.analyse(1)["features"]["count"], 1);
  return static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
}

TEST(Features, LongRowsOfBlocksTakeNoLongerThanShortOnes) {
  constexpr uint64_t kLong = 30'000;
  const double short_rows = time_to_stitch({kLong, 1, 2});
  EXPECT_LT(time_to_stitch({2, 1, kLong}), 5 * short_rows);
  EXPECT_LT(time_to_stitch({2, kLong, 1}), 5 * short_rows);
}

TEST(Features, ACancelledShareIsNotMapped) {
  FieldSpec field = field_of({1, 1, 3});
  field.features_above = 0;
  const StoredField stored(field, {1, 1, 1}, {{{}, field.shape}});
  const auto progress = std::make_shared<MapProgress>();
  EXPECT_TRUE(map_share(*stored.store, stored.whole, {}, progress));
  progress->cancelled = true;
  EXPECT_FALSE(map_share(*stored.store, stored.whole, {}, progress));
}

json features_of(FieldSpec field, double threshold, const std::vector<double>& values) {
  field.features_above = threshold;
  return StoredField(field, values, {{{}, field.shape}}).analyse()["features"];
}

TEST(Features, ThresholdIsStrictAndRoundedToTheFieldsTypeAsInNumPy) {
  const std::vector<double> values{0.1F, 0, std::nextafter(0.1F, 1.F)};  // 0.1F is above the double 0.1.
  EXPECT_EQ(features_of(field_of({1, 1, 3}), 0.1, values)["count"], 1);
  EXPECT_EQ(features_of(field_of({1, 1, 3}, Dtype::kFloat64), 0.1, values)["count"], 2);
  EXPECT_EQ(features_of(field_of({1, 1, 3}), 1e300, values)["count"], 0);
  EXPECT_EQ(features_of(field_of({1, 1, 3}), -1e300, values)["cells"], 3);
}

TEST(Features, AreMeasuredInTheFieldsUnits) {
  FieldSpec field = field_of({1, 2, 3}, Dtype::kFloat32, 2);
  field.origin = {0, 10, 100};
  field.spacing = {7, -2, 0.25};
  EXPECT_EQ(features_of(field, 0, {0, 0, 0, 0, 3, 5})["regions"], json::parse(R"([{"cells": 2, "volume": 1,
      "mass": 4, "centroid": [8, 100.375], "bounding_box": {"start": [1, 1], "stop": [2, 3]}}])"));
}

TEST(Features, FailWithTheCauseWhenBordersOutgrowAShare) {
  FieldSpec field = field_of({2, 1000, 1000});
  field.features_above = 0.5;
  field.pictures = true;
  std::vector<double> values;
  for_each_cell({{}, field.shape}, [&](const Extent& at) { values.push_back((at[0] + at[1] + at[2]) % 2); });
  field.holes = true;
  const json result = StoredField(field, values, {{{}, {1, 1000, 1000}}}).analyse(1);
  EXPECT_EQ(result["features"]["status"], "failed");
  EXPECT_THAT(result["features"]["error"], testing::HasSubstr("too many regions cross block borders"));
  EXPECT_FALSE(result["features"].contains("count"));
  EXPECT_EQ(result["pictures"]["status"], "ok");
}

double binned_sum(const std::vector<double>& terms) {
  analysis::BinnedSum sum;
  for (const double term : terms) sum.merge(analysis::BinnedSum(term));
  return sum.value();
}

TEST(BinnedSum, HoldsAnyOneDoubleAndIgnoresOrder) {
  std::mt19937_64 random(1);
  for (const double term : {0.0, 5e-324, -2.3e-308, 0.1, -1.7976931348623157e308}) {
    EXPECT_EQ(binned_sum({term}), term);
  }
  EXPECT_EQ(binned_sum({1e16, 1, -1e16}), 1);
  EXPECT_FALSE(std::isfinite(binned_sum({1, INFINITY})));
  std::vector<double> terms(1000);
  for (double& term : terms) term = std::ldexp(std::normal_distribution()(random), random() % 200);
  const double first = binned_sum(terms);
  EXPECT_NEAR(first, std::accumulate(terms.begin(), terms.end(), 0.0L), 1e-15 * std::abs(first));
  std::ranges::shuffle(terms, random);
  EXPECT_EQ(binned_sum(terms), first);
}

}  // namespace
}  // namespace tp::test
