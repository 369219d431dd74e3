// Results outlive the build that wrote them. The files in stored/ are chunks as they were once written: never
// rewrite them.
#include <gmock/gmock.h>

#include <fstream>

#include "codec/samples.hpp"
#include "common/base/digest.hpp"

namespace tp {
namespace {

constexpr Extent kExtent{8, 16, 16};

std::vector<float> original_values() {
  std::vector<float> values;
  for (int plane = 0; plane < 8; ++plane) {
    for (int row = 0; row < 16; ++row) {
      for (int column = 0; column < 16; ++column) values.push_back(0.25F * row * column + plane - 2);
    }
  }
  std::fill_n(values.begin() + 700, 20, -999);
  return values;
}

std::string stored_chunk(const std::string& name) {
  std::ifstream file(STORED_CHUNKS "/" + name + ".chunk", std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

Result<std::vector<float>> decode(const std::string& chunk, const Extent& extent = kExtent) {
  std::vector<float> values(cells_in(kExtent));
  return decode_chunk(Dtype::kFloat32, extent, bytes_of(chunk), std::as_writable_bytes(std::span(values)))
      .map([&] { return values; });
}

TEST(CodecFormat, StoredChunksStillDecode) {
  for (const auto& [name, error] : {std::pair{"fast", 0.126F}, {"small", 0.126F}, {"lossless", 0.0F}}) {
    EXPECT_THAT(decode(stored_chunk(name)).value(),
                testing::Pointwise(testing::FloatNear(error), original_values()))
        << name;
  }
}

// Ridges with noise that grows along the rows, and an island. All of it is exact in float32.
std::vector<float> rough_values(const Extent& extent) {
  std::vector<float> values;
  for (size_t i = 0; i < cells_in(extent); ++i) {
    const size_t x = i % extent[2];
    const size_t y = i / extent[2] % extent[1];
    const size_t z = i / extent[2] / extent[1];
    const size_t phase = (3 * x + 2 * y + 5 * z) % 90;
    const size_t height = phase * (90 - phase) + x * y + mix(i, 0) % (1 + x * x * x * x / 4096);
    values.push_back(x * x + y * y < 9 * z ? -999 : static_cast<float>(height) / 32);
  }
  return values;
}

// Their hashes make any change of a bit an error.
TEST(CodecFormat, StoredModelledChunksDecodeOnEverySimdTarget) {
  constexpr Extent kRough{12, 30, 45};
  for (const auto& [name, method, error, extent] : {std::tuple{"lattice", 7, 0.126F, kRough},
                                                    {"interpolated", 8, 1.0F, kRough},
                                                    {"wave", 9, 0.126F, kRough},
                                                    {"wave_wide", 9, 0.0F, kRough},
                                                    {"wave_folded", 9, 0.126F, {1, 1, cells_in(kRough)}}}) {
    const std::string chunk = stored_chunk(name);
    ASSERT_EQ(chunk.at(1), method);
    test::on_every_target([&] {
      std::vector<float> values(cells_in(kRough));
      ASSERT_TRUE(
          decode_chunk(Dtype::kFloat32, extent, bytes_of(chunk), std::as_writable_bytes(std::span(values))));
      EXPECT_THAT(values, testing::Pointwise(testing::FloatNear(error), rough_values(kRough)));
    });
  }
}

TEST(CodecFormat, NamesAnUnknownVersion) {
  std::string chunk = stored_chunk("fast");
  chunk.at(0) = 9;
  const auto result = decode(chunk);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("format 9"));
}

TEST(CodecFormat, RefusesAnExtentThatIsNotTheArrays) {
  constexpr uint64_t kWrapsAround = (uint64_t{1} << 63) + 8;
  for (const Extent& extent : {Extent{0, 16, 16}, Extent{9, 16, 16}, Extent{kWrapsAround, 16, 16}}) {
    EXPECT_FALSE(decode(stored_chunk("fast"), extent));
  }
}

}  // namespace
}  // namespace tp
