#include <gtest/gtest.h>

#include <cfenv>
#include <thread>

#include "codec/samples.hpp"
#include "common/codec/wave_shape.hpp"

#ifdef __x86_64__
#include <xmmintrin.h>
#endif

namespace tp::test {
namespace {

// |a - b| <= bound exactly: Knuth's two-sum recovers what the subtraction rounded off.
bool within(long double a, long double b, long double bound) {
  const long double difference = a - b;
  const long double b_part = difference - a;
  const long double lost = (a - (difference - b_part)) + (-b - b_part);
  return std::abs(difference) < bound || (std::abs(difference) == bound && lost * difference <= 0);
}

template <class T>
std::vector<T> decoded(const Sample<T>& sample, const Buffer& bytes) {
  std::vector<T> values(sample.values.size());
  EXPECT_TRUE(decode_chunk(sample.settings.dtype, sample.extent, bytes.span(),
                           std::as_writable_bytes(std::span(values))));
  return values;
}

template <class T>
testing::AssertionResult keeps_promises(const Sample<T>& sample, const Buffer& bytes) {
  if (bytes.size() > max_encoded_size(sample.bytes().size()))
    return testing::AssertionFailure() << "too long";
  const std::vector<T> back = decoded(sample, bytes);
  for (size_t i = 0; i < back.size(); ++i) {
    const T value = sample.values[i];
    const long double scale = sample.settings.pointwise ? std::abs(value) : 1;
    const bool kept = !sample.valid(value) || sample.settings.error == 0
                          ? std::bit_cast<codec::Bits<T>>(value) == std::bit_cast<codec::Bits<T>>(back[i])
                          : sample.valid(back[i]) && within(value, back[i], sample.settings.error * scale);
    if (!kept) return testing::AssertionFailure() << "cell " << i << ": " << value << " became " << back[i];
  }
  return testing::AssertionSuccess();
}

template <class T>
double checked_ratio(const Sample<T>& sample) {
  const Buffer bytes = sample.encode().bytes;
  EXPECT_TRUE(keeps_promises(sample, bytes));
  return static_cast<double>(sample.bytes().size()) / static_cast<double>(bytes.size());
}

std::string packed(const Stats& stats) {
  const codec::DefaultFloatMode float_mode;  // msgpack compares the doubles that it packs.
  msgpack::sbuffer bytes;
  msgpack::pack(bytes, stats);
  return {bytes.data(), bytes.size()};
}

// Everything that the codec says of a sample, as bytes.
template <class T>
std::string all_output(const Sample<T>& sample) {
  const EncodedChunk chunk = sample.encode();
  const std::vector<T> back = decoded(sample, chunk.bytes);
  return std::string(chunk.bytes.text()) + packed(chunk.stats) +
         std::string(Buffer::borrow(std::as_bytes(std::span(back))).text());
}

// The first `plain` seeds give `fast` or `small`, and later ones `best`.
template <class T>
Sample<T> sample_in_any_mode(uint64_t seed, uint64_t plain) {
  Sample<T> sample = SampleMaker<T>(seed).make();
  if (seed >= plain) sample.settings.mode = CodecMode::kBest;
  return sample;
}

// `count` samples in any mode, and then a quarter as many that ask for the wave coding and are large enough
// for it.
template <class T, class Check>
void for_samples(uint64_t count, uint64_t plain, Check check) {
  for (uint64_t seed = 0; seed < count + count / 4 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Sample<T> sample = seed < count ? sample_in_any_mode<T>(seed, plain)
                                    : SampleMaker<T>(seed, codec::kLeastWaveCells).make();
    if (seed >= count) sample.settings.mode = CodecMode::kWave;
    check(sample);
  }
}

template <class T>
class Codec : public testing::Test {};
using FloatTypes = testing::Types<float, double>;
TYPED_TEST_SUITE(Codec, FloatTypes);

TYPED_TEST(Codec, KeepsItsPromisesOnRandomChunks) {
  for_samples<TypeParam>(
      7000, 5000, [](const auto& sample) { ASSERT_TRUE(keeps_promises(sample, sample.encode().bytes)); });
}

TYPED_TEST(Codec, HoldsTheBoundOnEveryFloatAroundTheGridsEdges) {
  // Consecutive floats cross every midpoint of the grid, with bounds from under one spacing to many.
  for (const TypeParam start : {1e-30, 0.9999, -1.0001, 300.0, 16777000.0}) {
    auto sample = smooth_sample<TypeParam>({1, 1, 20000}, 0);
    TypeParam next = start;
    for (TypeParam& value : sample.values)
      value = std::exchange(next, std::nextafter(next, TypeParam{INFINITY}));
    for (const double spacings : {0.3, 0.5, 1.0, 1.5, 2.0, 3.0, 4.0, 7.3, 64.0, 1000.1}) {
      for (const bool pointwise : {false, true}) {
        sample.settings.pointwise = pointwise;
        sample.settings.error =
            spacings * std::numeric_limits<TypeParam>::epsilon() * (pointwise ? 1 : std::abs(start));
        EXPECT_GT(checked_ratio(sample), 2) << start << ", " << spacings;
      }
    }
  }
}

TYPED_TEST(Codec, GivesTheSameOutputOnEverySimdTarget) {
  for_samples<TypeParam>(600, 400, [](const auto& sample) {
    const std::string expected = all_output(sample);
    on_every_target([&] { EXPECT_TRUE(all_output(sample) == expected); });
  });
}

TYPED_TEST(Codec, OwesNothingToWhatTheThreadCodedBefore) {
  for_samples<TypeParam>(200, 0, [](const auto& sample) {
    const std::string expected = all_output(sample);
    std::jthread([&] { EXPECT_TRUE(all_output(sample) == expected); }).join();
  });
}

TYPED_TEST(Codec, IgnoresAndRestoresTheCallersFloatMode) {
  for_samples<TypeParam>(600, 400, [](const auto& sample) {
    const std::string expected = all_output(sample);
    const codec::DefaultFloatMode restore;
    std::fesetround(FE_UPWARD);
    feenableexcept(FE_INVALID | FE_OVERFLOW | FE_DIVBYZERO);
#ifdef __x86_64__
    constexpr unsigned kFlushDenormals = 0x8040;
    _mm_setcsr(_mm_getcsr() | kFlushDenormals);
#endif
    ASSERT_TRUE(all_output(sample) == expected);
    ASSERT_EQ(std::fegetround(), FE_UPWARD);
#ifdef __x86_64__
    ASSERT_EQ(_mm_getcsr() & kFlushDenormals, kFlushDenormals);
#endif
  });
}

TYPED_TEST(Codec, NeedsNoAlignment) {
  for (const auto& [mode, planes] : {std::pair{CodecMode::kFast, 5U}, {CodecMode::kWave, 9U}}) {
    auto sample = smooth_sample<TypeParam>({planes, 31, 33}, 1e-3);
    sample.settings.mode = mode;
    std::vector<std::byte> storage(sample.bytes().size() + 1);
    const auto shifted = std::span(storage).subspan(1);
    std::ranges::copy(sample.bytes(), shifted.begin());
    const Buffer bytes = encode_chunk(sample.settings, sample.extent, shifted).bytes;
    EXPECT_EQ(bytes.text(), sample.encode().bytes.text());
    ASSERT_TRUE(decode_chunk(sample.settings.dtype, sample.extent, bytes.span(), shifted));
    EXPECT_EQ(std::memcmp(shifted.data(), decoded(sample, bytes).data(), shifted.size()), 0);
  }
}

TYPED_TEST(Codec, CompressesFullChunksOfAnyShape) {
  constexpr uint64_t kCells = kMaxChunkBytes / sizeof(TypeParam);
  for (const Extent& extent : {Extent{kCells, 1, 1}, Extent{1, kCells, 1}, Extent{1, kCells / 3, 3},
                               Extent{2, 2, kCells / 4}, Extent{kCells / 16384, 128, 128}}) {
    auto sample = smooth_sample<TypeParam>(extent, 2e-3);
    const double fast = checked_ratio(sample);
    EXPECT_GT(fast, 1.5 * sizeof(TypeParam));
    sample.settings.mode = CodecMode::kSmall;
    const double small = checked_ratio(sample);
    EXPECT_GE(small, fast);
    sample.settings.mode = CodecMode::kBest;
    EXPECT_GT(checked_ratio(sample), 3 * small);
  }
}

TYPED_TEST(Codec, BestIsNeverLargerThanSmallAndHasItsStatistics) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    auto sample = sample_in_any_mode<TypeParam>(seed, 0);
    const EncodedChunk best = sample.encode();
    sample.settings.mode = CodecMode::kSmall;
    const EncodedChunk small = sample.encode();
    ASSERT_LE(best.bytes.size(), small.bytes.size()) << "seed " << seed;
    ASSERT_TRUE(packed(best.stats) == packed(small.stats)) << "seed " << seed;
  }
}

TYPED_TEST(Codec, InterpolatesOddShapesAndMasksAlikeOnEverySimdTarget) {
  for (const Extent& extent : {Extent{17, 33, 65}, Extent{2, 3, 4001}, Extent{1, 129, 127},
                               Extent{1, 1, 20001}, Extent{700, 5, 7}, Extent{32, 32, 32}}) {
    for (const size_t masked : {0, 300}) {
      auto sample = smooth_sample<TypeParam>(extent, 1e-3);
      sample.settings.mode = CodecMode::kBest;
      std::fill_n(sample.values.rbegin(), masked, NAN);
      ASSERT_EQ(sample.encode().bytes.text()[1], 8) << extent[2] << ", " << masked;
      checked_ratio(sample);
      const std::string expected = all_output(sample);
      on_every_target([&] { EXPECT_TRUE(all_output(sample) == expected) << extent[2]; });
    }
  }
}

TYPED_TEST(Codec, InterpolationStaysInTheRangeOfTheCells) {
  auto sample = smooth_sample<TypeParam>({16, 64, 64}, 1e-3);
  sample.settings.mode = CodecMode::kBest;
  for (TypeParam& value : sample.values) value = value > 0 ? value * value : 0;
  const Buffer bytes = sample.encode().bytes;
  ASSERT_EQ(bytes.text()[1], 8);
  const auto [least, most] = std::ranges::minmax(decoded(sample, bytes));
  EXPECT_GE(least, 0);
  EXPECT_LE(most, 1);
}

TYPED_TEST(Codec, CompressesLosslessAndPointwise) {
  auto sample = smooth_sample<TypeParam>({8, 64, 64}, 0);
  EXPECT_GT(checked_ratio(sample), 1.15);
  for (TypeParam& value : sample.values) value = static_cast<float>(value);
  EXPECT_GT(checked_ratio(sample), 0.35 * sizeof(TypeParam));
  sample.settings.error = 1e-3;
  sample.settings.pointwise = true;
  EXPECT_GT(checked_ratio(sample), sizeof(TypeParam));
}

TYPED_TEST(Codec, ConstantAndFillChunksAreTiny) {
  auto sample = smooth_sample<TypeParam>({8, 128, 128}, 1e-3);
  sample.settings.fill_value = 1e20;
  for (const double value : {0.0, -273.15, 1e20, double{NAN}}) {
    std::ranges::fill(sample.values, value);
    EXPECT_GT(checked_ratio(sample), 50000) << value;
    sample.values.back() = -0.0;
    EXPECT_GT(checked_ratio(sample), 300) << value;
  }
}

TYPED_TEST(Codec, AnUndeclaredFillValueDoesNotSpoilTheRatio) {
  auto sample = smooth_sample<TypeParam>({8, 64, 64}, 1e-3);
  const double plain = checked_ratio(sample);
  std::fill_n(sample.values.begin() + 1000, 9000, 1e30);
  EXPECT_GT(checked_ratio(sample), plain / 2);
}

TYPED_TEST(Codec, SurvivesTheWorstCaseForSize) {
  auto sample = smooth_sample<TypeParam>({1, 1, kMaxChunkBytes / sizeof(TypeParam)}, 0);
  std::mt19937_64 random(1);
  for (TypeParam& value : sample.values)
    value = std::bit_cast<TypeParam>(static_cast<codec::Bits<TypeParam>>(random()));
  for (const CodecMode mode : {CodecMode::kFast, CodecMode::kSmall, CodecMode::kBest, CodecMode::kWave}) {
    for (const double error : {0.0, 1e-3}) {
      sample.settings.mode = mode;
      sample.settings.error = error;
      EXPECT_GT(checked_ratio(sample), 0.999);
    }
  }
}

TYPED_TEST(Codec, RefusesCutChunksAndSurvivesDamagedOnes) {
  std::mt19937_64 random(1);
  for (uint64_t seed = 0; seed < 500; ++seed) {
    auto sample = SampleMaker<TypeParam>(seed).make();
    const std::string good(sample.encode().bytes.text());
    const auto decode = [&](const std::string& bytes) {
      Result<> decoded = decode_chunk(sample.settings.dtype, sample.extent, bytes_of(bytes),
                                      std::as_writable_bytes(std::span(sample.values)));
      EXPECT_EQ(check_chunk(sample.settings.dtype, sample.extent, bytes_of(bytes)).has_value(),
                decoded.has_value())
          << "seed " << seed;
      return decoded;
    };
    ASSERT_TRUE(decode(good));
    ASSERT_FALSE(decode(good.substr(0, random() % good.size())));
    ASSERT_FALSE(decode(good + '\0'));
    for (const size_t reach : {size_t{40}, size_t{100}, good.size()}) {
      std::string damaged = good;
      damaged[random() % std::min(reach, good.size())] = static_cast<char>(random());
      const Result<> result = decode(damaged);
      ASSERT_TRUE(result || result.error().code == Code::kCorrupt);
    }
  }
}

}  // namespace
}  // namespace tp::test
