// Seeded random chunks that favour the awkward cases.
#pragma once

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <bit>
#include <cmath>
#include <random>

#include "common/codec/codec.hpp"
#include "common/codec/floats.hpp"

namespace tp::test {

template <class Check>
void on_every_target(Check check) {
  for (int64_t rest = hwy::SupportedTargets(); rest != 0; rest &= rest - 1) {
    hwy::SetSupportedTargetsForTest(rest & -rest);
    SCOPED_TRACE(hwy::TargetName(rest & -rest));
    check();
  }
  hwy::SetSupportedTargetsForTest(0);
}

template <class T>
struct Sample {
  CodecSettings settings{.dtype = sizeof(T) == 4 ? Dtype::kFloat32 : Dtype::kFloat64};
  Extent extent{};
  std::vector<T> values;

  [[nodiscard]] ByteSpan bytes() const { return std::as_bytes(std::span(values)); }
  [[nodiscard]] EncodedChunk encode() const { return encode_chunk(settings, extent, bytes()); }
  [[nodiscard]] bool valid(T value) const {
    return std::isfinite(value) && !(settings.fill_value && value == static_cast<T>(*settings.fill_value));
  }
};

// Waves of amplitude one.
template <class T>
Sample<T> smooth_sample(const Extent& extent, double error) {
  Sample<T> sample{.extent = extent};
  sample.settings.error = error;
  for (size_t i = 0; i < cells_in(extent); ++i) {
    const size_t row = i / extent[2];
    const size_t plane = row / extent[1];
    const auto wave = [](size_t at, double rate) { return std::cos(static_cast<double>(at) * rate); };
    sample.values.push_back(wave(i % extent[2], 0.05) * wave(row % extent[1], 0.03) * wave(plane, 0.04));
  }
  return sample;
}

template <class T>
class SampleMaker {
 public:
  explicit SampleMaker(uint64_t seed, size_t least_cells = 1) : random_(seed), least_cells_(least_cells) {}

  Sample<T> make() {
    Sample<T> sample = smooth_sample<T>(extent(), 0);
    const double scale =
        pick<double>({1, 1, 1, 1e-6, 1e9, Limits::max(), Limits::min(), Limits::min() / 1024});
    const double offset = scale > 1e10 ? 0 : scale * pick<double>({0, 0, 1, 300, -1e4, 1e7});
    const auto noise = pick<double>({0, 0, 1e-3, 0.1, 1});
    const auto amplitude = pick<double>({1, 1, 1, 1, 0});
    for (T& value : sample.values) value = offset + scale * amplitude * std::lerp(value, uniform(), noise);

    CodecSettings& settings = sample.settings;
    settings.mode = pick({CodecMode::kFast, CodecMode::kSmall});
    settings.pointwise = below(4) == 0;
    settings.error = pick<double>({0, 1e-17, 1e-15, 1e-9, 1e-7, 1e-6, 1e-5, 1e-3, 1e-3, 0x1p-7, 0.1, 3});
    if (!settings.pointwise) settings.error *= scale;
    if (below(2) == 0)
      settings.fill_value = pick<double>({0, offset, 1e20, -9999, NAN, sample.values[0], 1e300});
    for (size_t kinds = below(4); kinds > 0; --kinds) scatter_oddities(sample);
    return sample;
  }

 private:
  using Limits = std::numeric_limits<T>;

  size_t below(size_t bound) { return random_() % bound; }
  double uniform() { return std::uniform_real_distribution<double>(-1, 1)(random_); }
  template <class Option>
  Option pick(std::initializer_list<Option> options) {
    return options.begin()[below(options.size())];
  }

  Extent extent() {
    Extent extent;
    do {
      for (uint64_t& length : extent)
        length = pick<uint64_t>({1, 1, 2, 3, 1 + below(40), 64, 1 + below(5000)});
    } while (cells_in(extent) > 20000 || cells_in(extent) < least_cells_);
    return extent;
  }

  void scatter_oddities(Sample<T>& sample) {
    const T any_bits = std::bit_cast<T>(static_cast<codec::Bits<T>>(random_()));
    const T payload = std::bit_cast<T>(static_cast<codec::Bits<T>>(random_()) |
                                       std::bit_cast<codec::Bits<T>>(Limits::infinity()));
    const T fill = sample.settings.fill_value.value_or(0);
    const T odd =
        pick<T>({payload, Limits::infinity(), -Limits::infinity(), fill, fill, std::nextafter(fill, T{1}),
                 -0.0, -Limits::denorm_min(), Limits::max(), Limits::lowest(), any_bits});
    const size_t cells = sample.values.size();
    const auto longest = pick<size_t>({1, 100, cells});
    for (size_t runs = longest == 1 ? 1 + below(cells) : 2; runs > 0; --runs) {
      const size_t start = below(cells);
      std::fill_n(sample.values.begin() + start, std::min(1 + below(longest), cells - start), odd);
    }
  }

  std::mt19937_64 random_;
  size_t least_cells_;
};

}  // namespace tp::test
