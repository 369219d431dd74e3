// The guarantees that all codings share are tested in round_trip_test.cpp and shrink_test.cpp.
#include "codec/samples.hpp"
#include "common/codec/wave_chunk.hpp"
#include "common/codec/wave_shape.hpp"

namespace tp::test {
namespace {

constexpr char kWaveMethod = static_cast<char>(codec::Method::kWave);

std::optional<std::string> try_decode(Dtype dtype, const Extent& extent, ByteSpan chunk) {
  std::string values(cells_in(extent) * size_of(dtype), '\0');
  if (!decode_chunk(dtype, extent, chunk, std::as_writable_bytes(std::span(values)))) return std::nullopt;
  return values;
}

// The wave coding of what `fast` makes, even where another would be shorter. Empty if `fast` makes no codes.
Buffer checked_wave(CodecSettings settings, const Extent& extent, ByteSpan cells) {
  settings.mode = CodecMode::kFast;
  const Buffer fast = encode_chunk(settings, extent, cells).bytes;
  if (const auto method = static_cast<codec::Method>(fast.text()[1]);
      method == codec::Method::kRaw || method == codec::Method::kUniform)
    return {};
  const std::string values = try_decode(settings.dtype, extent, fast.span()).value();
  const Buffer wave = codec::write_wave_chunk(settings.dtype, extent,
                                              codec::load<codec::ChunkHeader>(fast.data()), bytes_of(values));
  EXPECT_TRUE(check_chunk(settings.dtype, extent, wave.span()));
  EXPECT_TRUE(try_decode(settings.dtype, extent, wave.span()) == values);
  return wave;
}

Buffer checked_on_every_target(CodecSettings settings, const Extent& extent, ByteSpan cells) {
  const Buffer wave = checked_wave(settings, extent, cells);
  on_every_target([&] { EXPECT_TRUE(checked_wave(settings, extent, cells).text() == wave.text()); });
  return wave;
}

// Waves in all directions, with noise of about the bound.
template <class T>
Sample<T> noisy_sample(const Extent& extent, double error) {
  Sample<T> sample = smooth_sample<T>(extent, error);
  std::mt19937_64 random(1);
  for (T& value : sample.values) value += error * (static_cast<double>(random() % 1000) / 100 - 5);
  return sample;
}

template <class T>
class Wave : public testing::Test {};
using WaveTypes = testing::Types<float, double>;
TYPED_TEST_SUITE(Wave, WaveTypes);

TYPED_TEST(Wave, KeepsEveryBitOfRandomChunksAlikeOnEverySimdTarget) {
  for (uint64_t seed = 0; seed < 600; ++seed) {
    const auto sample = SampleMaker<TypeParam>(seed, codec::kLeastWaveCells).make();
    (seed < 150 ? checked_on_every_target : checked_wave)(sample.settings, sample.extent, sample.bytes());
    ASSERT_FALSE(this->HasFailure()) << "seed " << seed;
  }
}

TYPED_TEST(Wave, ComesNearTheLatticeOnEveryShapeAndWidthOfCodes) {
  for (const Extent& shape :
       {Extent{1, 1, 100003}, Extent{1, 3, 30001}, Extent{3, 3, 9001}, Extent{1, 300, 301},
        Extent{5, 7, 2000}, Extent{2, 129, 257}, Extent{33, 47, 65}, Extent{4, 4, 4097}}) {
    for (const double error : {1e-3, 2e-5, 2e-6}) {
      Extent extent = shape;
      do {
        auto sample = noisy_sample<TypeParam>(extent, error);
        const Dtype dtype = sample.settings.dtype;
        const Buffer fast = sample.encode().bytes;
        sample.settings.mode = CodecMode::kWave;
        const Buffer wave = sample.encode().bytes;
        SCOPED_TRACE(fmt::format("{}x{}x{} at {}", extent[0], extent[1], extent[2], error));
        ASSERT_TRUE(try_decode(dtype, extent, wave.span()) == try_decode(dtype, extent, fast.span()));
        if (error < 1e-3) continue;
        ASSERT_EQ(wave.text()[1], kWaveMethod);
        EXPECT_LT(wave.size() * 85 / 100, shrink_chunk(dtype, extent, fast, TightCoding::kLattice).size());
      } while (std::ranges::next_permutation(extent).found);
    }
  }
}

TYPED_TEST(Wave, IsWhatShrinkingGivesAndBestKeepsTheLattice) {
  auto sample = noisy_sample<TypeParam>({20, 40, 50}, 1e-3);
  const Buffer shrunk = shrink_chunk(sample.settings.dtype, sample.extent, sample.encode().bytes);
  sample.settings.mode = CodecMode::kWave;
  EXPECT_EQ(shrunk.text()[1], kWaveMethod);
  EXPECT_TRUE(shrunk.text() == sample.encode().bytes.text());
  sample.settings.mode = CodecMode::kBest;
  EXPECT_EQ(sample.encode().bytes.text()[0], codec::kModelledVersion);
}

TYPED_TEST(Wave, KeepsACellWhoseCodeIsTheMarkOfAnEscape) {
  for (const size_t most : {UINT16_MAX, 2 * UINT16_MAX}) {
    auto sample = smooth_sample<TypeParam>({8, 64, 256}, 0.5000001);
    for (size_t i = 0; i < sample.values.size(); ++i)
      sample.values[i] = std::min(i % 256 * 256 + i / 256 % 64 * 4 + i / 256 / 64, most);
    sample.values[7] = NAN;
    const Buffer wave = checked_on_every_target(sample.settings, sample.extent, sample.bytes());
    EXPECT_GT(codec::read_frame({codec::cells_of<uint8_t>(wave.span()), wave.size()}).value().escapes, 1);
  }
}

TEST(WaveCells, IsWhatBestGivesCodesThatAreTooWideForTheLattice) {
  auto sample = noisy_sample<double>({20, 40, 50}, 1e-3);
  sample.settings.error = 1e-12;
  sample.settings.mode = CodecMode::kBest;
  EXPECT_EQ(sample.encode().bytes.text()[1], kWaveMethod);
}

TEST(WaveCells, KeepsIntegersThatJumpOverTheirWholeRange) {
  const Extent extent{6, 40, 50};
  for (auto number = static_cast<int>(Dtype::kInt8); number <= static_cast<int>(Dtype::kUint64); ++number) {
    with_scalar(static_cast<Dtype>(number), [&]<class T>(T /*zero*/) {
      std::mt19937_64 random(number);
      for (const unsigned slope : {0, 9, 20, 45}) {
        std::vector<T> cells(cells_in(extent), 3);
        for (size_t i = 0; i < cells.size() / 2; ++i)
          cells[i] = static_cast<T>(random() % 50 == 0 ? random() : (i % 50 + i / 50 - 60) << slope);
        EXPECT_FALSE(checked_on_every_target({.dtype = static_cast<Dtype>(number)}, extent,
                                             std::as_bytes(std::span(cells)))
                         .empty());
      }
    });
  }
}

TYPED_TEST(Wave, SurvivesAnyBodyAlikeOnEverySimdTarget) {
  std::mt19937_64 random(1);
  for (uint64_t seed = 0; seed < 150; ++seed) {
    const auto sample = SampleMaker<TypeParam>(seed, codec::kLeastWaveCells).make();
    const Buffer good = checked_wave(sample.settings, sample.extent, sample.bytes());
    if (good.empty()) continue;
    codec::Frame frame = codec::read_frame({codec::cells_of<uint8_t>(good.span()), good.size()}).value();
    std::vector<uint8_t> body(frame.body.begin(), frame.body.end());
    const size_t first = std::array<size_t, 3>{0, 6, body.size() - body.size() / 8}[seed % 3];
    for (uint8_t& byte : std::span(body).subspan(first)) byte = seed % 5 == 0 ? 0 : random();
    frame.body = body;
    const Buffer bad = codec::write_frame(frame);
    ASSERT_TRUE(check_chunk(sample.settings.dtype, sample.extent, bad.span()));
    const auto expected = try_decode(sample.settings.dtype, sample.extent, good.span());
    on_every_target([&] {
      EXPECT_TRUE(try_decode(sample.settings.dtype, sample.extent, bad.span()).value_or(*expected) ==
                  expected)
          << "seed " << seed;
    });
  }
}

TEST(WaveShape, TakesFewStepsAndKeepsEveryCellOfAnyExtent) {
  std::mt19937_64 random(1);
  for (size_t tried = 0; tried < 400;) {
    Extent extent;
    for (uint64_t& length : extent) length = 1 + random() % (uint64_t{1} << random() % 19);
    const size_t cells = cells_in(extent);
    if (cells < codec::kLeastWaveCells || cells > kMaxChunkCells) continue;
    ++tried;
    const codec::WaveShape shape(extent);
    ASSERT_LE(shape.groups() * shape.group_steps() * codec::kGroupLanes, 9 * cells);
    std::vector<uint16_t> codes(cells);
    std::ranges::generate(codes, std::ref(random));
    std::vector<uint16_t> sheet(shape.sheet_cells());
    std::vector<uint16_t> back(cells);
    shape.to_sheet(codes.data(), sheet.data());
    shape.from_sheet(sheet.data(), back.data());
    ASSERT_TRUE(back == codes) << extent[0] << "x" << extent[1] << "x" << extent[2];
  }
}

}  // namespace
}  // namespace tp::test
