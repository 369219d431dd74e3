// Integers, and cells with several components.
#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <cstring>

#include "codec/samples.hpp"
#include "common/codec/levels.hpp"

namespace tp {
namespace {

using testing::DoubleEq;

template <class T>
ByteSpan bytes_in(const std::vector<T>& values) {
  return std::as_bytes(std::span(values));
}

template <class T>
std::vector<T> decoded(Dtype dtype, const Extent& extent, const EncodedChunk& chunk) {
  std::vector<T> values(cells_in(extent) * components_of(dtype));
  EXPECT_TRUE(decode_chunk(dtype, extent, chunk.bytes.span(), std::as_writable_bytes(std::span(values))));
  return values;
}

// Regions of one value, a ramp through zero, the type's extremes, and noise.
template <class T>
std::vector<T> integers(size_t kind, size_t count) {
  std::mt19937_64 random(count);
  std::vector<T> values(count, 7);
  for (size_t i = 0; i < count && kind > 0; ++i) {
    const T extreme = i % 3 == 0 ? std::numeric_limits<T>::min() : std::numeric_limits<T>::max();
    values[i] = std::array{static_cast<T>(i / 5000), static_cast<T>(i / 16 - 50), extreme,
                           static_cast<T>(random())}[kind - 1];
  }
  return values;
}

template <class T>
void round_trips(Dtype dtype, CodecMode mode) {
  const uint64_t most = kMaxChunkBytes / counted_size(dtype);
  for (const Extent& extent : {Extent{1, 1, 1}, Extent{3, 5, 7}, Extent{most / 512, 32, 16}}) {
    for (size_t kind = 0; kind < 5; ++kind) {
      const std::vector<T> values = integers<T>(kind, cells_in(extent) * components_of(dtype));
      const EncodedChunk chunk = encode_chunk({.dtype = dtype, .mode = mode}, extent, bytes_in(values));
      ASSERT_EQ(decoded<T>(dtype, extent, chunk), values) << name_of(dtype) << kind;
      EXPECT_LE(chunk.bytes.size(), bytes_in(values).size() + 2);
      EXPECT_TRUE(chunk.stats.plausible(cells_in(extent)));
      EXPECT_EQ(chunk.stats.min, static_cast<double>(std::ranges::min(values)));
      EXPECT_EQ(chunk.stats.max, static_cast<double>(std::ranges::max(values)));
      if (kind == 1 && values.size() > 1000) {
        EXPECT_LT(chunk.bytes.size(), values.size() / 10);
      }
    }
  }
}

TEST(Integers, ComeBackExactlyAtEveryWidth) {
  for (auto number = static_cast<int>(Dtype::kInt8); number <= static_cast<int>(Dtype::kUint64); ++number) {
    with_scalar(static_cast<Dtype>(number), [&]<class T>(T /*zero*/) {
      if constexpr (std::is_integral_v<T>) {
        round_trips<T>(static_cast<Dtype>(number), CodecMode::kFast);
        round_trips<T>(static_cast<Dtype>(number), CodecMode::kSmall);
        round_trips<T>(static_cast<Dtype>(number), CodecMode::kWave);
        round_trips<T>(with_components(static_cast<Dtype>(number), 2), CodecMode::kFast);
      }
    });
  }
}

TEST(Integers, CountTheFillValueApart) {
  const std::vector<int16_t> values{-1, 4, -1, 8};
  const Stats stats =
      encode_chunk({.dtype = Dtype::kInt16, .fill_value = -1}, {1, 1, 4}, bytes_in(values)).stats;
  EXPECT_THAT((std::array{stats.count, stats.fill_count, stats.nan_count}), testing::ElementsAre(2, 2, 0));
  EXPECT_THAT((std::array{stats.min, stats.mean, stats.max}), testing::ElementsAre(4, 6, 8));
}

TEST(Components, CompressAsWellAsSeparateFields) {
  const Extent extent{8, 32, 64};
  test::Sample<float> wave = test::smooth_sample<float>(extent, 1e-3);
  std::vector<float> values;
  for (const float value : wave.values) values.insert(values.end(), {value, 2 - value, -value});
  CodecSettings settings = wave.settings;
  settings.dtype = with_components(Dtype::kFloat32, 3);
  const EncodedChunk chunk = encode_chunk(settings, extent, bytes_in(values));
  EXPECT_THAT(decoded<float>(settings.dtype, extent, chunk),
              testing::Pointwise(testing::FloatNear(1e-3), values));
  size_t separate_bytes = 0;
  for (size_t component = 0; component < 3; ++component) {
    for (size_t i = 0; i < wave.values.size(); ++i) wave.values[i] = values[3 * i + component];
    separate_bytes += wave.encode().bytes.size();
  }
  EXPECT_EQ(chunk.bytes.size(), 2 + 3 * sizeof(uint32_t) + separate_bytes);
}

TEST(Components, HaveStatisticsOfEachOfAllAndOfTheMagnitude) {
  const std::vector<double> values{3, -4, 9, 1, NAN, 2, 3e200, 4e200};
  const CodecSettings settings{.dtype = with_components(Dtype::kFloat64, 2), .fill_value = 9};
  Stats stats;
  for (const size_t half : {0, 32}) {
    stats.merge(encode_chunk(settings, {1, 1, 2}, bytes_in(values).subspan(half, 32)).stats);
  }
  ASSERT_EQ(stats.components(), 2);
  EXPECT_TRUE(stats.plausible(4));
  EXPECT_THAT((std::array{stats.count, stats.parts[0].count, stats.parts[1].count}),
              testing::ElementsAre(6, 2, 4));
  EXPECT_THAT((std::array{stats.min, stats.parts[0].min, stats.max}), testing::ElementsAre(-4, 3, 4e200));
  const Stats& magnitude = stats.levels();
  EXPECT_THAT((std::array{magnitude.count, magnitude.fill_count, magnitude.nan_count}),
              testing::ElementsAre(2, 1, 1));
  EXPECT_THAT((std::array{magnitude.min, magnitude.max}), testing::ElementsAre(5, DoubleEq(5e200)));
  stats.parts[1].parts.resize(3);
  EXPECT_FALSE(stats.plausible(4));
}

template <class T>
void triples_are_alike_on_every_target() {
  const Extent extent{3, 7, 11};
  test::Sample<T> sample = test::smooth_sample<T>({3, 7, 33}, 0);
  sample.settings.dtype = with_components(sample.settings.dtype, 3);
  sample.values[5] = std::numeric_limits<T>::signaling_NaN();
  std::vector<double> expected;
  for (size_t i = 0; i < sample.values.size(); i += 3) {
    const auto square = [&](size_t at) { return static_cast<double>(sample.values[at]) * sample.values[at]; };
    expected.push_back(std::sqrt(square(i) + square(i + 1) + square(i + 2)));
  }
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    const EncodedChunk chunk = encode_chunk(sample.settings, extent, sample.bytes());
    EXPECT_TRUE(
        std::ranges::equal(bytes_in(decoded<T>(sample.settings.dtype, extent, chunk)), sample.bytes()));
    std::vector<double> levels(expected.size());
    find_levels(sample.settings.dtype, std::nullopt, sample.bytes(), levels);
    EXPECT_THAT(levels, testing::Pointwise(testing::NanSensitiveDoubleNear(0), expected))
        << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Components, AreAlikeOnEveryInstructionSet) {
  triples_are_alike_on_every_target<float>();
  triples_are_alike_on_every_target<double>();
}

TEST(CellTypes, AreCheckedAsTheyAreDecodedWhicheverByteIsDamaged) {
  const Extent extent{2, 5, 16};
  for (const Dtype dtype :
       {Dtype::kInt16, with_components(Dtype::kInt16, 2), with_components(Dtype::kFloat32, 3)}) {
    std::vector<std::byte> values(cells_in(extent) * size_of(dtype));
    for (size_t i = 0; i < values.size(); ++i) values[i] = static_cast<std::byte>(i / 16);
    std::string bytes(encode_chunk({.dtype = dtype}, extent, values).bytes.text());
    for (char& byte : bytes) {
      for (const int change : {1, 254, 1}) {  // It ends as it was.
        byte = static_cast<char>(byte + change);
        ASSERT_EQ(check_chunk(dtype, extent, bytes_of(bytes)).has_value(),
                  decode_chunk(dtype, extent, bytes_of(bytes), values).has_value());
      }
    }
  }
}

TEST(CellTypes, AreNotMistakenForEachOther) {
  const std::vector<int32_t> values = integers<int32_t>(2, 4096);
  const Dtype pair = with_components(Dtype::kInt32, 2);
  const Buffer plain = encode_chunk({.dtype = Dtype::kInt32}, {1, 1, 4096}, bytes_in(values)).bytes;
  const Buffer pairs = encode_chunk({.dtype = pair}, {1, 1, 2048}, bytes_in(values)).bytes;
  std::vector<std::byte> out(bytes_in(values).size());
  EXPECT_FALSE(decode_chunk(Dtype::kFloat32, {1, 1, 4096}, plain.span(), out));
  EXPECT_FALSE(decode_chunk(pair, {1, 1, 2048}, plain.span(), out));
  EXPECT_FALSE(decode_chunk(Dtype::kInt64, {1, 1, 2048}, pairs.span(), out));
  for (size_t size = 0; size < pairs.size(); ++size) {
    EXPECT_FALSE(decode_chunk(pair, {1, 1, 2048}, pairs.span().first(size), out)) << size;
  }
}

}  // namespace
}  // namespace tp
