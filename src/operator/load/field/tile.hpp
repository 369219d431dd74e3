// A small periodic cube of turbulence-like noise. It is made with IEEE arithmetic alone, and no sine or
// power from the C library, so it has the same bits on every machine.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace tp::load {

class Tile {
 public:
  // This many cells can be read in a row from any position, with no wrapping.
  static constexpr size_t kRun = 64;

  // Mean 0 and variance 1.
  Tile(size_t period, uint64_t seed);

  [[nodiscard]] size_t period() const { return period_; }
  // The coordinates must be below period().
  [[nodiscard]] const float* at(size_t z, size_t y, size_t x) const {
    return &cells_[(z * period_ + y) * (period_ + kRun) + x];
  }

 private:
  size_t period_;
  std::vector<float> cells_;
};

// SplitMix64's finaliser. Unlike mix(), it is cheap enough to call for every cell.
constexpr uint64_t scramble(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// The value at `index` of a seeded stream of random numbers.
constexpr uint64_t random_at(uint64_t seed, uint64_t index) {
  return scramble(seed + (index + 1) * 0x9e3779b97f4a7c15);
}

// Maps random bits into [0, 1).
constexpr double unit_interval(uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }

}  // namespace tp::load
