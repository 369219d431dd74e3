#include <cfloat>
#include <cmath>
#include <random>

#include "format/expect.hpp"
#include "format/samples.hpp"

namespace tp {
namespace {

TEST(Chunks, CoverTheBlockInMemoryOrderAndEvenly) {
  for (const Extent& extent : {Extent{1, 1, 1}, Extent{128, 128, 128}, Extent{129, 128, 128},
                               Extent{3, 513, 512}, Extent{2, 2, 262'145}, Extent{300'000, 1, 1}}) {
    for (const Dtype dtype :
         {Dtype::kFloat32, Dtype::kFloat64, Dtype::kUint8, with_components(Dtype::kInt16, 3)}) {
      const Box box{{5, 6, 7}, extent};
      const std::vector<Chunk> chunks = chunks_of(box, dtype);
      uint64_t cells = 0;
      for (const Chunk& chunk : chunks) {
        const Extent start{5 + cells / (extent[1] * extent[2]), 6 + cells / extent[2] % extent[1],
                           7 + cells % extent[2]};
        ASSERT_EQ(chunk.box.start, start);
        ASSERT_EQ(intersect(chunk.box, box), chunk.box);
        ASSERT_EQ(chunk.offset, cells * size_of(dtype));
        ASSERT_EQ(chunk.size, chunk.box.cells() * size_of(dtype));
        ASSERT_LE(chunk.size, kMaxChunkBytes);
        ASSERT_GE(chunk.size * 2, chunks.back().size);
        cells += chunk.box.cells();
      }
      EXPECT_EQ(cells, box.cells());
    }
  }
  EXPECT_TRUE(chunks_of({.extent = {1UL << 50, 0, 1UL << 50}}, Dtype::kFloat32).empty());
}

TEST(Chunks, TheDigestCoversBoxAndOrder) {
  const std::vector<Digest> digests{{1, 2}, {3, 4}};
  const std::vector<Digest> swapped{{3, 4}, {1, 2}};
  const Box box{{0, 0, 0}, {2, 3, 4}};
  EXPECT_NE(block_digest(box, digests), block_digest(box, swapped));
  EXPECT_NE(block_digest(box, digests), block_digest({{0, 0, 1}, {2, 3, 4}}, digests));
  EXPECT_NE(block_digest(box, digests), block_digest({{0, 0, 0}, {3, 2, 4}}, digests));
}

TEST(CodecSettings, ARelativeBoundIsNeverRoundedUp) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> unit;
  FieldSpec field{.bound = BoundKind::kRangeRelative};
  for (int round = 0; round < 100'000; ++round) {
    field.error = unit(random);
    const double low = -unit(random) / 100;
    const double high = unit(random);
    const long double exact = field.error * (static_cast<long double>(high) - low);
    ASSERT_LE(codec_settings(field, high - low).error, exact);
    ASSERT_GT(codec_settings(field, high - low).error, exact * 0.999999);
  }
  EXPECT_TRUE(std::isfinite(codec_settings(field, INFINITY).error));
  for (const double range : {0.0, DBL_TRUE_MIN, double{NAN}})
    EXPECT_EQ(codec_settings(field, range).error, 0);
}

}  // namespace
}  // namespace tp
