#include "operator/load/field/field.hpp"

#include <gtest/gtest.h>

#include "common/format/chunks.hpp"

namespace tp::load {
namespace {

const Box kBlock{{128, 256, 0}, {128, 128, 128}};

Buffer values_of(const FieldSource& field, const FieldKey& key, const Box& box,
                 Dtype dtype = Dtype::kFloat32) {
  const FreshBuffer fresh(box.cells() * size_of(dtype));
  field.fill(key, box, fresh.bytes);
  return fresh.buffer;
}

double ratio_of(const Buffer& values, double error) {
  size_t encoded = 0;
  for (const Chunk& chunk : chunks_of(kBlock, Dtype::kFloat32)) {
    encoded += encode_chunk({.error = error}, chunk.box.extent, values.slice(chunk.offset, chunk.size).span())
                   .bytes.size();
  }
  return static_cast<double>(values.size()) / static_cast<double>(encoded);
}

void expect_parts_match_whole(const FieldSource& field, Dtype dtype) {
  const Box whole{{50, 40, 1000}, {20, 30, 200}};
  const Buffer all = values_of(field, {1, 2, 0}, whole, dtype);
  const Box part{{57, 51, 1033}, {9, 15, 131}};
  const Buffer some = values_of(field, {1, 2, 0}, part, dtype);
  const size_t row = part.extent[2] * size_of(dtype);
  for (size_t z = 0; z < part.extent[0]; ++z) {
    for (size_t y = 0; y < part.extent[1]; ++y) {
      const size_t cell = ((z + 7) * whole.extent[1] + y + 11) * whole.extent[2] + 33;
      ASSERT_EQ(some.slice((z * part.extent[1] + y) * row, row).text(),
                all.slice(cell * size_of(dtype), row).text());
    }
  }
}

TEST(Field, AnyBoxCanBeComputedAlone) {
  for (const Dtype dtype : {Dtype::kFloat32, Dtype::kFloat64}) {
    for (const FieldKind kind : {FieldKind::kTurbulence, FieldKind::kFill, FieldKind::kNoise}) {
      expect_parts_match_whole(*synthetic_field(kind, dtype, 1), dtype);
    }
    const Box file{{}, {5, 7, 11}};
    const Buffer values = values_of(*synthetic_field(FieldKind::kNoise, dtype, 1), {}, file, dtype);
    const auto repeated = repeated_field(values, dtype, file.extent);
    expect_parts_match_whole(**repeated, dtype);
    EXPECT_EQ(values_of(**repeated, {}, file, dtype).text(), values.text());
    EXPECT_FALSE(repeated_field(values, dtype, {5, 7, 12}));
  }
}

TEST(Field, EverySeedKeyAndBlockHasOtherValues) {
  std::set<Digest> digests;
  for (const uint64_t seed : {1, 2}) {
    const auto field = synthetic_field(FieldKind::kTurbulence, Dtype::kFloat32, seed);
    for (const FieldKey& key : {FieldKey{0, 0, 0}, {1, 0, 0}, {0, 1, 0}, {0, 0, 1}}) {
      for (uint64_t block = 0; block < 100; ++block) {
        digests.insert(digest_of(values_of(*field, key, {{block * 128, 0, 0}, {2, 2, 2}}).span()));
      }
    }
  }
  EXPECT_EQ(digests.size(), 2 * 4 * 100);
}

// Records name only the seed, so other bits here would make every earlier record fail to verify.
TEST(Field, HasTheSameBitsOnEveryMachine) {
  const auto field = synthetic_field(FieldKind::kTurbulence, Dtype::kFloat32, 1);
  EXPECT_EQ(checksum(values_of(*field, {3, 4, 0}, kBlock).span()), 15349669671085471843U);
}

TEST(Field, TurbulenceShrinksSevenToEightTimes) {
  const auto field = synthetic_field(FieldKind::kTurbulence, Dtype::kFloat32, 1);
  constexpr int kSteps = 12;
  double mean_range = 0;
  for (uint64_t step = 0; step < kSteps; ++step) {
    const Buffer values = values_of(*field, {0, step, 0}, kBlock);
    const ValueRange range = value_range(Dtype::kFloat32, values.span(), std::nullopt).value();
    mean_range += (range.max - range.min) / kSteps;
    EXPECT_NEAR(ratio_of(values, 1e-3), 7.5, 0.5);
  }
  EXPECT_NEAR(mean_range, 1, 0.03);
}

TEST(Field, OtherKindsAreMostlyFillOrIncompressible) {
  const Buffer masked = values_of(*synthetic_field(FieldKind::kFill, Dtype::kFloat32, 1), {}, kBlock);
  const auto* cells = reinterpret_cast<const float*>(masked.data());
  const auto filled = std::count(cells, cells + kBlock.cells(), static_cast<float>(kSyntheticFill));
  EXPECT_NEAR(static_cast<double>(filled) / static_cast<double>(kBlock.cells()), 0.7, 0.03);
  EXPECT_LT(ratio_of(values_of(*synthetic_field(FieldKind::kNoise, Dtype::kFloat32, 1), {}, kBlock), 1e-3),
            1.1);
}

}  // namespace
}  // namespace tp::load
