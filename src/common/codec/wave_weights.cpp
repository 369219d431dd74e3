#include "common/codec/wave_weights.hpp"

#include "common/codec/least_squares.hpp"
#include "common/codec/weights.hpp"

namespace tp::codec {
namespace {

constexpr size_t kWaveTaps = 2 * kWavePairs.size();
constexpr size_t kLeastFittedWaveZone = 512;

constexpr Neighbour tap_at(size_t index) {
  const Neighbour pair = kWavePairs[index / 2];
  return {pair.z, pair.y, pair.x - static_cast<int>(index % 2)};
}

constexpr int lorenzo_weight_of(Neighbour tap) {
  const auto factor = [](int distance) { return distance == 0 ? 1 : distance == -1 ? -1 : 0; };
  return -factor(tap.z) * factor(tap.y) * factor(tap.x);
}

struct WaveZone {
  WaveZone(const WaveShape& shape, size_t zone)
      : start{2, shape.is_folded ? 0U : 2U, 2},
        extent{shape.planes - std::min<size_t>(shape.planes, 2), shape.rows - (shape.is_folded ? 0 : 3),
               shape.columns - 3} {
    const Extent whole{shape.planes, shape.rows, shape.columns};
    if (zone >= kCornerZone) {
      start[2] = zone == kFirstColumnCornerZone ? 0 : 1;
      extent = {};
    } else if (zone > kMiddleZone) {
      const size_t axis = (zone - 1) / 3;
      const size_t edge = axis == 0 ? zone - kMiddleZone : (zone - 1) % 3 + 1;
      start[axis] = edge == kLast ? whole[axis] - 1 : edge - kFirst;
      extent[axis] = start[axis] < whole[axis] && !(axis == 1 && shape.is_folded) ? 1 : 0;
    }
    for (size_t index = 0; index < kWaveTaps; ++index) {
      const std::array to{tap_at(index).z, tap_at(index).y, tap_at(index).x};
      bool inside = !shape.is_folded || to[1] == 0;
      for (size_t axis = 0; axis < 3; ++axis) {
        inside = inside && static_cast<int64_t>(start[axis]) + to[axis] >= 0 &&
                 (to[axis] <= 0 || start[axis] + extent[axis] < whole[axis]);
      }
      if (inside) taps.push_back(index);
    }
    std::ranges::stable_partition(taps, [](size_t index) { return lorenzo_weight_of(tap_at(index)) != 0; });
  }

  [[nodiscard]] bool is_fitted() const { return cells_in(extent) >= kLeastFittedWaveZone && taps.size() > 1; }
  [[nodiscard]] int fraction_bits() const { return fraction_bits_for(cells_in(extent)); }

  Extent start;
  Extent extent;
  // The neighbours that its cells have, with Lorenzo's first. The very first makes the weights add up to one.
  std::vector<size_t> taps;
};

using Run = std::array<uint16_t, kRunCells>;

// A run along a row is read whole, since the sheet is padded.
[[gnu::always_inline]] inline Run run_at(const uint16_t* cells, size_t stride, size_t count) {
  if (stride == 1) return load<Run>(cells);
  Run run{};
  for (size_t i = 0; i < count; ++i) run[i] = cells[i * stride];
  return run;
}

// Codes wrap around, so only their differences mean anything.
[[gnu::always_inline]] inline void take_differences(const Run& cells, const Run& from, float* __restrict to) {
  for (size_t i = 0; i < kRunCells; ++i) to[i] = static_cast<int16_t>(cells[i] - from[i]);
}

std::vector<int32_t> fit_wave_zone(const WaveShape& shape, const WaveZone& zone, const uint16_t* codes,
                                   const uint16_t* marked) {
  const std::array<ptrdiff_t, 3> strides{static_cast<ptrdiff_t>(shape.columns),
                                         static_cast<ptrdiff_t>(shape.pitch()), 1};
  std::array<ptrdiff_t, kWaveTaps> offsets{};
  std::array<float, kWaveTaps> lorenzo{};
  const size_t taps = zone.taps.size();
  for (size_t k = 0; k < taps; ++k) {
    const Neighbour tap = tap_at(zone.taps[k]);
    offsets[k] = tap.z * strides[0] + tap.y * strides[1] + tap.x;
    lorenzo[k] = lorenzo_weight_of(tap);
  }
  // In a column the samples run across the lanes.
  const bool across = zone.extent[2] == 1;
  const size_t stride = strides[across ? 1 : 2];
  Fit fit(taps - 1);
  const auto take = [&](size_t z, size_t y, size_t x, size_t length) {
    const size_t at =
        (zone.start[0] + z) * strides[0] + (zone.start[1] + y) * strides[1] + zone.start[2] + x * stride;
    std::array<uint8_t, kRunCells> skipped{};
    if (marked != nullptr) {
      std::ranges::transform(run_at(marked + at, stride, length), skipped.begin(),
                             [](uint16_t code) { return code == kEscapeMark ? 1 : 0; });
      if (std::find(skipped.begin(), skipped.begin() + length, 0) == skipped.begin() + length) return;
    }
    const Run anchor = run_at(codes + at + offsets[0], stride, length);
    std::array<float, kRunCells> target;
    take_differences(run_at(codes + at, stride, length), anchor, target.data());
    for (size_t k = 1; k < taps; ++k) {
      float* const feature = fit.feature(k - 1);
      take_differences(run_at(codes + at + offsets[k], stride, length), anchor, feature);
      if (lorenzo[k] == 0) continue;
      for (size_t i = 0; i < kRunCells; ++i) target[i] -= lorenzo[k] * feature[i];
    }
    std::ranges::copy(target, fit.target());
    fit.advance(length, marked == nullptr ? nullptr : skipped.data());
  };
  constexpr double kSamplesPerRoot = 4;
  sample_runs(across ? Extent{zone.extent[0], 1, zone.extent[1]} : zone.extent, take, kSamplesPerRoot);
  return fit.solve({.population = cells_in(zone.extent),
                    .most_weights = kWaveTaps,
                    .fraction_bits = zone.fraction_bits(),
                    .noise = 0.5F});
}

template <class Corrections>
WaveWeights wave_weights(const WaveShape& shape, Corrections corrections_of) {
  WaveWeights packed{};
  for (size_t index = kMiddleZone; index <= kFirstColumnCornerZone; ++index) {
    const WaveZone zone(shape, index);
    std::array<uint16_t, kWaveTaps> weights{};
    for (const size_t tap : zone.taps) weights[tap] = lorenzo_weight_of(tap_at(tap)) * (1 << kWaveWeightBits);
    const std::vector<int32_t> corrections = zone.is_fitted() ? corrections_of(zone) : std::vector<int32_t>();
    for (size_t k = 0; k < corrections.size(); ++k) {
      const uint16_t weight = static_cast<uint32_t>(corrections[k])
                              << (kWaveWeightBits - zone.fraction_bits());
      weights[zone.taps[k + 1]] += weight;
      weights[zone.taps[0]] -= weight;
    }
    for (size_t pair = 0; pair < packed.size(); ++pair)
      packed[pair][index] = load<uint32_t>(&weights[2 * pair]);
  }
  return packed;
}

}  // namespace

WaveWeights fit_wave_weights(const WaveShape& shape, const uint16_t* codes, const uint16_t* marked,
                             BitWriter& bits) {
  return wave_weights(shape, [&](const WaveZone& zone) {
    std::vector<int32_t> corrections = fit_wave_zone(shape, zone, codes, marked);
    put_weights(corrections, zone.fraction_bits(), bits);
    return corrections;
  });
}

WaveWeights read_wave_weights(const WaveShape& shape, BitReader& bits) {
  return wave_weights(shape, [&](const WaveZone& zone) {
    return get_weights(zone.taps.size() - 1, zone.fraction_bits(), bits);
  });
}

}  // namespace tp::codec
