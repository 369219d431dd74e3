// Results outlive the build that wrote them. The files in stored/ are chunks of format 1: never rewrite them.
#include <gmock/gmock.h>

#include <fstream>

#include "codec/codec.hpp"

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
