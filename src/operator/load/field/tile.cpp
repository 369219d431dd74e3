#include "operator/load/field/tile.hpp"

#include <array>
#include <cmath>
#include <numeric>

namespace tp::load {
namespace {

using Cube = std::vector<float>;

// Eddies of one size: white noise, smoothed with taps `spacing` cells apart and closer.
struct Octave {
  size_t spacing;
  float amplitude;
};

// Amplitudes grow with the cube root of the size, as in Kolmogorov's inertial range. The first octave is
// damped, like the dissipation range; it sets the compression ratio, which a test holds between 7 and 8.
constexpr std::array<Octave, 4> kOctaves{{{1, 0.1F}, {2, 1.26F}, {4, 1.59F}, {8, 2.0F}}};

// Applies (1, 2, 1) / 4 along the first axis, then turns the axes so that the next one comes first.
Cube smooth_and_turn(const Cube& cube, size_t period, size_t spacing) {
  const size_t plane = period * period;
  Cube turned(cube.size());
  for (size_t z = 0; z < period; ++z) {
    const float* below = &cube[(z + period - spacing) % period * plane];
    const float* here = &cube[z * plane];
    const float* above = &cube[(z + spacing) % period * plane];
    for (size_t i = 0; i < plane; ++i) turned[i * period + z] = (below[i] + above[i] + 2 * here[i]) / 4;
  }
  return turned;
}

void standardize(Cube& cube) {
  const auto count = static_cast<double>(cube.size());
  const double mean = std::accumulate(cube.begin(), cube.end(), 0.0) / count;
  double squares = 0;
  for (const float value : cube) squares += (value - mean) * (value - mean);
  const double scale = 1 / std::sqrt(squares / count);
  for (float& value : cube) value = static_cast<float>((value - mean) * scale);
}

Cube eddies(size_t period, const Octave& octave, uint64_t seed) {
  Cube cube(period * period * period);
  for (size_t i = 0; i < cube.size(); ++i)
    cube[i] = static_cast<float>(unit_interval(random_at(seed, i)) - 0.5);
  for (size_t spacing = octave.spacing; spacing > 0; spacing /= 2) {
    for (size_t axis = 0; axis < 3; ++axis) cube = smooth_and_turn(cube, period, spacing);
  }
  standardize(cube);
  return cube;
}

}  // namespace

Tile::Tile(size_t period, uint64_t seed) : period_(period) {
  Cube sum(period * period * period);
  for (const Octave& octave : kOctaves) {
    const Cube cube = eddies(period, octave, random_at(seed, octave.spacing));
    for (size_t i = 0; i < sum.size(); ++i) sum[i] += octave.amplitude * cube[i];
  }
  standardize(sum);
  cells_.reserve(period * period * (period + kRun));
  for (size_t row = 0; row < period * period; ++row) {
    for (size_t x = 0; x < period + kRun; ++x) cells_.push_back(sum[row * period + x % period]);
  }
}

}  // namespace tp::load
