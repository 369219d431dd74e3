// Fits a predictor's weights to samples. Every sum has a fixed order, so the weights are the same on every
// instruction set. A thread can use one Fit at a time.
#pragma once

#include <cmath>
#include <vector>

#include "common/codec/cells.hpp"

namespace tp::codec {

// Samples are taken in runs of at most this many neighbours, and summed in this many lanes.
constexpr size_t kRunCells = 16;

class Fit {
 public:
  static constexpr size_t kMaxFeatures = 63;
  static constexpr size_t kMaxSamples = 8192;

  struct Goal {
    size_t population = 0;    // The cells that the samples stand for.
    size_t most_weights = 0;  // The others are zero, as are those that would not pay for their own bits.
    int fraction_bits = 0;
    float noise = 0;  // Squared errors well under this cost no bits.
  };

  explicit Fit(size_t features);

  // Where the next samples go. There is room for a whole run.
  [[nodiscard]] float* target() const { return columns_ + count_; }
  [[nodiscard]] float* feature(size_t index) const { return target() + (index + 1) * kColumnStride; }
  // Takes `samples` from there. Those whose byte in `skipped`, if given, is 1 count for nothing.
  void advance(size_t samples, const uint8_t* skipped) {
    float* presence = target() - kColumnStride;
    std::fill_n(presence, kRunCells, 1.0F);
    for (size_t i = 0; skipped != nullptr && i < samples; ++i) presence[i] = 1 - skipped[i];
    count_ += samples;
  }

  // Fixed-point weights that make the errors cheap to code. The likeliest features should come first.
  // It uses up the samples.
  std::vector<int32_t> solve(const Goal& goal);

  // The odd part staggers the cache sets.
  static constexpr size_t kColumnStride = kMaxSamples + 5 * kRunCells;

 private:
  float* columns_;
  size_t features_;
  size_t count_ = 0;
};

// Calls `take(z, y, x, length)` for runs that are spread over a box.
template <class Take>
void sample_runs(const std::array<uint64_t, 3>& extent, Take take, double samples_per_root = 11) {
  const uint32_t in_row = divide_up(extent[2], kRunCells);
  const uint32_t length = divide_up(extent[2], in_row);
  const uint32_t rows = extent[1];
  const size_t runs = extent[0] * rows * in_row;
  // What too few samples lose goes with cells / samples, so the root shares them best among boxes.
  const auto wanted = static_cast<size_t>(samples_per_root * std::sqrt(runs * length));
  const size_t taken = std::min(runs, std::min(wanted, Fit::kMaxSamples) / length);
  const size_t spacing = (runs << 16) / std::max<size_t>(taken, 1);
  for (size_t i = 0; i < taken; ++i) {
    const uint32_t run = ((i << 16) + golden_step(i)) * spacing >> 32;
    const uint32_t row = run / in_row;
    take(row / rows, row % rows, std::min<size_t>(run % in_row * length, extent[2] - length), length);
  }
}

}  // namespace tp::codec
