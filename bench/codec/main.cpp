// Times Tidepool's codec and ZFP on one core, and checks every decoded value.
#include <hwy/targets.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <cstring>
#include <ctime>

#include "codecs.hpp"

namespace tp::bench {
namespace {

constexpr std::array kCodecNames{"fast", "small", "wave", "shrunk", "lattice", "best", "zfp"};
constexpr size_t kWave = 2;
constexpr size_t kShrunk = 3;  // Encoded with `fast` and then recoded, like the lattice.
constexpr size_t kLattice = 4;
constexpr size_t kZfp = kCodecNames.size() - 1;

struct Options {
  std::string folder;
  double error = 1e-3;
  size_t repeats = 15;
  bool no_avx512 = false;
};

struct Score {
  double ratio = 1;
  double compress_gb_s = 1;
  double decompress_gb_s = 1;
  size_t wrong_cells = 0;
};

// In CPU time, so that other processes' turns do not count. Short work is repeated to fill a sample.
template <class Work>
double median_seconds(size_t repeats, Work work) {
  constexpr std::clock_t kLeastSample = CLOCKS_PER_SEC / 500;
  std::vector<double> seconds;
  for (size_t calls = 1; seconds.size() < repeats;) {
    const std::clock_t start = std::clock();
    for (size_t i = 0; i < calls; ++i) work();
    const std::clock_t ticks = std::clock() - start;
    if (ticks < kLeastSample) {
      calls *= 2;
    } else {
      seconds.push_back(static_cast<double>(ticks) / CLOCKS_PER_SEC / static_cast<double>(calls));
    }
  }
  std::ranges::sort(seconds);
  return seconds[repeats / 2];
}

size_t count_wrong(const Field& field, const Field& decoded, double error) {
  const size_t size = size_of(field.dtype);
  double fill = field.fill_value.value_or(NAN);
  if (field.dtype == Dtype::kFloat32) fill = static_cast<float>(fill);
  size_t wrong = 0;
  for (size_t i = 0; i < cells_in(field.extent); ++i) {
    if (std::memcmp(&field.values[i * size], &decoded.values[i * size], size) == 0) continue;
    const long double value = field.at(i);
    if (error == 0 || value == fill || !(std::abs(value - decoded.at(i)) <= error)) ++wrong;
  }
  return wrong;
}

Score score(Codec& codec, const Field& field, double error, size_t repeats) {
  const auto bytes = static_cast<double>(field.values.size());
  Field decoded = field;
  std::ranges::fill(decoded.values, std::byte{0x55});
  return {.ratio = bytes / static_cast<double>(codec.compress()),
          .compress_gb_s = bytes / 1e9 / median_seconds(repeats, [&] { codec.compress(); }),
          .decompress_gb_s = bytes / 1e9 / median_seconds(repeats, [&] { codec.decompress(decoded.values); }),
          .wrong_cells = count_wrong(field, decoded, error)};
}

void print_row(std::string_view field, size_t codec, const Score& score) {
  fmt::print("{:<18}{:<8}{:>8.2f}{:>15.2f}{:>17.2f}{:>13}\n", field, kCodecNames[codec], score.ratio,
             score.compress_gb_s, score.decompress_gb_s, score.wrong_cells);
}

// False if Tidepool got any cell wrong.
bool compare(const std::vector<Field>& fields, const Options& options) {
  fmt::print("{:<18}{:<8}{:>8}{:>15}{:>17}{:>13}\n", "field", "codec", "ratio", "compress GB/s",
             "decompress GB/s", "wrong cells");
  std::array<Score, kCodecNames.size()> means;
  const double weight = 1 / static_cast<double>(fields.size());
  for (const Field& field : fields) {
    const ValueRange range = value_range(field.dtype, field.values, field.fill_value).value_or(ValueRange{});
    const double error = options.error * (range.max - range.min);
    const std::array codecs{tidepool_codec(field, error, CodecMode::kFast),
                            tidepool_codec(field, error, CodecMode::kSmall),
                            tidepool_codec(field, error, CodecMode::kWave),
                            tidepool_codec(field, error, CodecMode::kFast, TightCoding::kWave),
                            tidepool_codec(field, error, CodecMode::kFast, TightCoding::kLattice),
                            tidepool_codec(field, error, CodecMode::kBest),
                            zfp_codec(field, error)};
    for (size_t i = 0; i < codecs.size(); ++i) {
      const Score one = score(*codecs[i], field, error, options.repeats);
      print_row(field.name, i, one);
      means[i].ratio *= std::pow(one.ratio, weight);
      means[i].compress_gb_s *= std::pow(one.compress_gb_s, weight);
      means[i].decompress_gb_s *= std::pow(one.decompress_gb_s, weight);
      means[i].wrong_cells += one.wrong_cells;
    }
  }
  for (size_t i = 0; i < means.size(); ++i) print_row("geometric mean", i, means[i]);
  for (size_t i = 0; i < kZfp; ++i) {
    fmt::print("{} against ZFP: {:.1f}x the compression speed, {:.2f}x the ratio\n", kCodecNames[i],
               means[i].compress_gb_s / means[kZfp].compress_gb_s, means[i].ratio / means[kZfp].ratio);
  }
  for (const size_t i : {kWave, kShrunk}) {
    fmt::print("{} against the lattice: {:.2f}x the compression speed, {:.2f}x the decompression speed\n",
               kCodecNames[i], means[i].compress_gb_s / means[kLattice].compress_gb_s,
               means[i].decompress_gb_s / means[kLattice].decompress_gb_s);
  }
  return std::all_of(means.begin(), means.begin() + kZfp,
                     [](const Score& mean) { return mean.wrong_cells == 0; });
}

int run(int argc, char** argv) {
  Options options;
  CLI::App app("Compares Tidepool's codec with ZFP on one core, and checks every value.");
  app.option_defaults()->always_capture_default();
  app.add_option("folder", options.folder,
                 "Raw fields and their manifest.json; without it, awkward synthetic chunks")
      ->check(CLI::ExistingDirectory);
  app.add_option("--error", options.error, "The bound as a share of each field's range; 0 is lossless")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--repeats", options.repeats, "Timed runs, of which the median counts")
      ->check(CLI::PositiveNumber);
  app.add_flag("--no-avx512", options.no_avx512, "Run as on a CPU without AVX-512");
  CLI11_PARSE(app, argc, argv);
  if (options.no_avx512) hwy::DisableTargets(HWY_AVX3 | HWY_AVX3_DL);
  return compare(options.folder.empty() ? awkward_fields() : read_fields(options.folder), options) ? 0 : 1;
}

}  // namespace
}  // namespace tp::bench

int main(int argc, char** argv) {
  try {
    return tp::bench::run(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "codec_bench: {}\n", error.what());
    return 2;
  }
}
