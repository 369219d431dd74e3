#include <gtest/gtest.h>

#include "codec/samples.hpp"
#include "common/codec/wave_shape.hpp"

namespace tp::test {
namespace {

std::string values_of(Dtype dtype, const Extent& extent, const Buffer& chunk) {
  std::string values(cells_in(extent) * size_of(dtype), '\0');
  EXPECT_TRUE(check_chunk(dtype, extent, chunk.span()));
  EXPECT_TRUE(decode_chunk(dtype, extent, chunk.span(), std::as_writable_bytes(std::span(values))));
  return values;
}

constexpr std::array kTightCodings{TightCoding::kWave, TightCoding::kLattice};

// Returns the share of the bytes of `fast` that is left.
double checked_shrink(CodecSettings settings, const Extent& extent, ByteSpan values, TightCoding coding) {
  settings.mode = CodecMode::kFast;
  const Buffer fast = encode_chunk(settings, extent, values).bytes;
  const Buffer shrunk = shrink_chunk(settings.dtype, extent, fast, coding);
  const std::string expected = values_of(settings.dtype, extent, fast);
  EXPECT_TRUE(values_of(settings.dtype, extent, shrunk) == expected);
  EXPECT_LE(shrunk.size(), fast.size());
  EXPECT_EQ(shrink_chunk(settings.dtype, extent, shrunk, coding).span().data(), shrunk.span().data());
  // Where `fast` gives up on the bound and keeps every bit, `small` may choose another quantiser.
  settings.mode = CodecMode::kSmall;
  const Buffer small = encode_chunk(settings, extent, values).bytes;
  const auto method_and_shift = [](const Buffer& chunk) {
    return std::pair(chunk.text()[1], chunk.text()[3]);
  };
  // A raw chunk does not tell its bound or its fill value.
  if ((settings.error == 0 && !settings.fill_value) || method_and_shift(fast) == method_and_shift(small)) {
    EXPECT_LE(shrunk.size(), small.size());
  }
  return static_cast<double>(shrunk.size()) / static_cast<double>(fast.size());
}

// The larger share of both codings.
double checked_shrink(const CodecSettings& settings, const Extent& extent, ByteSpan values) {
  return std::max(checked_shrink(settings, extent, values, TightCoding::kWave),
                  checked_shrink(settings, extent, values, TightCoding::kLattice));
}

template <class T>
double checked_shrink(const Sample<T>& sample) {
  return checked_shrink(sample.settings, sample.extent, sample.bytes());
}

template <class T>
Buffer shrunk(const Sample<T>& sample, TightCoding coding) {
  return shrink_chunk(sample.settings.dtype, sample.extent, sample.encode().bytes, coding);
}

template <class T>
class Shrink : public testing::Test {};
using ShrunkTypes = testing::Types<float, double>;
TYPED_TEST_SUITE(Shrink, ShrunkTypes);

TYPED_TEST(Shrink, KeepsEveryBitOfRandomChunks) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    checked_shrink(SampleMaker<TypeParam>(seed).make());
    ASSERT_FALSE(this->HasFailure()) << "seed " << seed;
  }
}

TYPED_TEST(Shrink, GivesTheSameBytesOnEverySimdTarget) {
  for (uint64_t seed = 0; seed < 150; ++seed) {
    const auto sample = SampleMaker<TypeParam>(seed).make();
    for (const TightCoding coding : kTightCodings) {
      const Buffer expected = shrunk(sample, coding);
      on_every_target([&] {
        EXPECT_TRUE(shrunk(sample, coding).text() == expected.text()) << "seed " << seed;
        values_of(sample.settings.dtype, sample.extent, expected);
      });
    }
  }
}

TYPED_TEST(Shrink, ShortensFullChunksOfAnyShape) {
  constexpr uint64_t kCells = kMaxChunkBytes / sizeof(TypeParam);
  for (const Extent& extent :
       {Extent{kCells, 1, 1}, Extent{1, kCells / 3, 3}, Extent{kCells / 9, 3, 3},
        Extent{kCells / 512, 1, 512}, Extent{2, 2, kCells / 4}, Extent{kCells / 16384, 128, 128}}) {
    auto sample = smooth_sample<TypeParam>(extent, 2e-3);
    EXPECT_LT(checked_shrink(sample), 0.6) << extent[0];
    std::ranges::replace_if(
        sample.values, [](TypeParam value) { return value > 0.5; }, NAN);
    EXPECT_LT(checked_shrink(sample), 0.7) << extent[0];
  }
}

TYPED_TEST(Shrink, LandThatHoldsANumberCostsLittleMoreThanDeclaredLand) {
  for (const Extent& extent : {Extent{16, 90, 90}, Extent{100, 100, 12}}) {
    auto sample = smooth_sample<TypeParam>(extent, 1e-3);
    std::ranges::replace_if(
        sample.values, [](TypeParam value) { return value > 0.2; }, 5);
    checked_shrink(sample);
    auto declared = sample;
    declared.settings.fill_value = 5;
    for (const TightCoding coding : kTightCodings)
      EXPECT_LT(shrunk(sample, coding).size(), shrunk(declared, coding).size() * 11 / 10);
  }
}

TEST(ShrinkCells, ShortensEveryTypeAndItsComponents) {
  const auto waves = smooth_sample<double>({8, 32, 96}, 0);
  for (const Dtype scalar :
       {Dtype::kInt8, Dtype::kUint8, Dtype::kInt16, Dtype::kUint16, Dtype::kInt32, Dtype::kUint32,
        Dtype::kInt64, Dtype::kUint64, Dtype::kFloat32, Dtype::kFloat64}) {
    with_scalar(scalar, [&]<class T>(T /*zero*/) {
      std::vector<T> cells(waves.values.size());
      std::ranges::transform(waves.values, cells.begin(), [](double wave) {
        return static_cast<T>(std::floor(120 * (wave + (std::is_signed_v<T> ? 0 : 1))));
      });
      for (const size_t components : {1, 3}) {
        const CodecSettings settings{.dtype = with_components(scalar, components), .error = 0.5};
        EXPECT_LT(checked_shrink(settings, {8, 32, 96 / components}, std::as_bytes(std::span(cells))), 0.75)
            << name_of(settings.dtype);
      }
    });
  }
}

TYPED_TEST(Shrink, DamageIsRefusedOrChangesNoValue) {
  std::mt19937_64 random(1);
  std::array<size_t, 2> caught_by_hash{};
  for (uint64_t seed = 0; seed < 500; ++seed) {
    const bool takes_wave = seed >= 300;
    auto sample = SampleMaker<TypeParam>(seed, takes_wave ? codec::kLeastWaveCells : 1).make();
    if (!takes_wave && seed % 3 > 0) sample.settings.mode = CodecMode::kBest;
    const Dtype dtype = sample.settings.dtype;
    const Buffer good = shrunk(sample, takes_wave ? TightCoding::kWave : TightCoding::kLattice);
    if (good.text()[0] == 1) continue;
    const std::string expected = values_of(dtype, sample.extent, good);
    ASSERT_FALSE(check_chunk(dtype, sample.extent, good.span().first(random() % good.size())));
    ASSERT_FALSE(check_chunk(dtype, sample.extent, bytes_of(std::string(good.text()) + '\0')));
    for (const size_t reach : {size_t{18}, size_t{60}, good.size(), good.size()}) {
      std::string damaged(good.text());
      damaged[random() % std::min(reach, good.size())] = static_cast<char>(random());
      std::string values(expected.size(), '\0');
      if (decode_chunk(dtype, sample.extent, bytes_of(damaged), std::as_writable_bytes(std::span(values)))) {
        ASSERT_TRUE(values == expected) << "seed " << seed;
      } else if (check_chunk(dtype, sample.extent, bytes_of(damaged))) {
        ++caught_by_hash.at(good.text()[0] - 2);
      }
    }
  }
  EXPECT_GT(std::ranges::min(caught_by_hash), 100);
}

}  // namespace
}  // namespace tp::test
